# TT4: an undone block returned after a restore, and removed the contact from the owner's teams

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** A replica that had only heard of the block answered first. The Unblock followed, and the member stayed out.

**Cause.** The returned block ran the whole command, which signs a Remove.

**Fix.** The device is blocked at once, and a group signs its Remove only after its catch-up. A returned Unblock leaves the lost disk's additions in force.

**Cost.** If the lost disk's own Remove has reached nobody, it is repeated up to three days later. An Unblock that returns after the catch-up still leaves the member out.

**Test.** `LostDecisionTest.outdatedReplicaRemovesNoMemberThatTheLostDiskHasAddedAgain`.

The simulator excused any block that returned. It now rejects one whose unblock precedes a convergence.
