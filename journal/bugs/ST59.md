# ST59: a message repeats if the clock is temporarily behind after a restore

**Found by.** The simulator, seed 5069430.

**Symptom.** A phone was restored under a correct clock. Its clock was then 7.7 hours behind, and was corrected. It showed a message of the lost disk again.

**Cause.** `Identity.handleClockCorrection` takes a trusted clock before `restoreSeconds` for the correction of a restore under a clock that was ahead, and lowers `restoreSeconds` permanently:
here from second 74,124 of the run to 54,211, below the message's 65,431. The wrong clock was trusted because the time since the backup was not yet confirmed.
Unlike in [K24](K24.md), the clock of the restore was correct. The checker is right, and the seed still fails.

**Fix.** Open. I tried to keep the interval between the new and the former `restoreSeconds` with `markDatedAhead`, so that a message of that interval is refused if it left before its sender knew of the restore.
The seed and the directed test then pass. But after a restore under a clock that was ahead, it refuses new messages from correct clocks: the last test below fails,
and so does the liveness check in seeds 5061994, 5062632 and 5063021, among the 3,000 `storage` runs of 5060001..5066000. I withdrew it.

When the clock goes back, the node cannot tell which reading is wrong. Raising `restoreSeconds` again when the clock jumps forward needs another stored time,
and a rule that tells that jump from downtime. I did not build it.

**Cost.** None.

**Test.** messageOfTheLostDiskIsRefusedAfterTheClockWasTemporarilyBehind (since f9dde649: `RestoreRepeatTest.messageOfTheLostDiskIsNotHandedOutAgainAfterTheClockWasTemporarilyBehind`), expected to fail. messageOfTheLostDiskIsRefusedAfterDowntime (since f9dde649: `RestoreRepeatTest.messageOfTheLostDiskIsNotHandedOutAgainAfterDowntime`) is its control,
and `messageThatFollowsARestoreUnderAClockThatWasAheadIsDelivered` is the case that a fix must keep.

**Outcome.** Fixed by [message identities](../message-identity.md). The time of a restore no longer decides anything about a message. Test: `RestoreRepeatTest.messageOfTheLostDiskIsNotHandedOutAgainAfterTheClockWasTemporarilyBehind`.
