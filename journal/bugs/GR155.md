# GR155: six simulator violations with five causes

Each was traced with a build that prints every sealed and opened packet.

| Seeds | Cause | Rule | Test |
|---|---|---|---|
| 7375, 2000000000443: no channel | B answers A's pair handshake, then blocks and unblocks A, and starts its own. That overtakes the answer, so A takes it for a crossed one and only listens to it. A then completes the session that B has erased. B ignores A's message 1 as stale, and A ignores B's for ever, because it has its early chain | A known message 1 is ignored only if its count of ended sessions is not above the answer's. A device that gives its own handshake up raises the count, so the two cases differ without a clock | `PairHandshakeTest.handshakeThatFollowsAnAnswerAndArrivesBeforeItIsAnswered` |
| 8003167: a member that was added again is missing | The member left during a catch-up, which defers the Leave, and took a backup. That disk then sent the Leave, and the creator added it again. The restored backup applied its deferred leave to the new Bind | A restore issues a deferred leave at once, for the backup's Bind facts | `DeferredLeaveTest.leaveInABackupDoesNotEndALaterAddition` |
| 6006107: a list loses a member after its catch-up | The owner's backup had a member only as invited. The catch-up did not await it, since it had no keys, but it was the only holder of a Remove. Meanwhile the owner wrote to the removed member | A creator's catch-up also awaits each member that its backup has only invited, for the same day at most | `CatchUpTimeoutTest.restoredOwnerAwaitsAMemberThatItsBackupHasOnlyInvited` |
| 2000000000099: notices never arrive | The exit gateway acknowledged the copies, and its cache file was then deleted at a restart. The origin still held them, and never offered them again. The author's timeout was over 8 hours, because nightly power-offs had raised its measured delay | An exit that restarts without its arrivals makes its peers send them again | `CustodyTest.destinationWithAnEmptyDiskGetsTheAcknowledgedCopiesAgain` |
| 200041: undelivered and unreported | The checker's error. A send's compaction found damage. The checker's next call reloaded the node, and so recorded the restore as preceding the send. The node showed the message as `unconfirmed`, as documented | The checker reads the incarnation from the disk | |

I first wanted to decide 8003167 by the facts alone: a leave does not cover a Bind that follows an own Leave. But an owner who restores an older backup and then leaves has the same facts, and means that Bind.

These change no merge rule, and the models have no catch-up and no pair handshake.

## Found by further seeds

| Cause | Rule | Test |
|---|---|---|
| As for 7375, but B had restored a backup in between, and its lost disk's answer was a reset. The counts of two incarnations cannot be compared | A later incarnation also makes a message 1 later. `PairConvergenceTest` now draws such histories for two nodes: 1 of 1,500 failed before, and none of 8,000 after | `PairHandshakeTest.handshakeOfARestoredDeviceThatPrecedesItsLostDisksResetIsAnswered` |
| A restored creator removed and added a member, and wrote. A lost disk's Remove then arrived, with a position below the message's head, so the member was out at that head, and the message was `delivered` without it | The owner's addition since a restore also wins at a message's head, as it does in the roster | `RestoredCreatorRosterTest.messageReachesAMemberThatWasAddedOverALostRemoval` |
| `contact replace` was refused in a store of 32,000 bytes with 1,751 to 2,603 free, four times in 100,000 seeds. It left space for receipts, like a send | A replacement may use that space, since the old device's keys and envelopes free more | `QuotaTest.deviceIsReplacedInAStoreTooFullForANewContact` |
| A vaccine ended a week's silence only in memory, so a restart showed `unanswered` again until the next packet | It is saved if the wait had lasted half a week. The daily tasks save a shorter one in time | `VaccineTest.vaccineEndsALongSilenceAlsoAfterARestart` |
| The checker missed a restore after damage in the same second as an earlier restore | It compares incarnations | |
| A restored creator retired a member's device, which its lost disk had retired and replaced already. The heads were a Retire and a Bind, so the member was out, in 2 of about 60,000 conversations | [Merge rule 3](../facts.md): such a member awaits a device | `RestoredCreatorRosterTest.memberFollowsItsDeviceWhenTheLostDiskHasReplacedItToo` |
| A restored list's owner added a member, and a witness returned a lost Remove whose parent no node had. The addition was never repeated | Merge rule 8: a repeated addition needs no parent | `RestoredCreatorRosterTest.additionWinsOverALostRemovalWhoseParentNoNodeHas` |
| Facts overtook their header and were acknowledged, and a block then discarded them. After the unblock the team had no members | A node asks for what it has discarded | `PartialRosterTest.factsThatABlockHasDiscardedBeforeTheirHeaderAreSentAgain` |
| Carriers gave a node its contact's two-day-old handshakes again after each restart, and each counted as a delay. The re-send of a list's message then came too late for a member whose full store took no copies | An envelope at a reusable address gives only the first sample | `PairHandshakeTest.oldHandshakeThatArrivesAgainDoesNotDelayAResend` |
| A clock ran fast for 9 days, and its lead was confirmed in parts. A correction could take back only three days' worth, so the node distrusted the right time | Confirmed jumps add up in the revocable time. Downtime still does not | `NodeClockTest.correctionOfADriftThatWasConfirmedInPartsIsAccepted` |
| A restored creator wrote to its team and then added a member, whom the lost disk had added and who had left. That member got the earlier message | A creator's head is exact also during its catch-up, so a later addition interrupts the membership | `RestoredCreatorRosterTest.additionAfterALostMembershipDoesNotGetAnEarlierMessage` |
| A member acknowledged an inventory request, and a lost disk's late reset then discarded its due reply. The restored owner's messages waited for 72 h | A device's new incarnation inherits a due inventory | `RestoredCreatorRosterTest.inventoryRequestIsAnsweredAfterALostDisksLateReset` |
| Both devices moved during a pair handshake. Each repetition of message 1 was answered to the zone of the first | A later repetition updates the zones | `PairHandshakeTest.answerFollowsAnInitiatorThatHasMovedSinceItsFirstAttempt` |
| A loss query ended with its oldest message, but stayed due, and its younger messages got no new query until the device was next marked | An ended query marks its device | `RestoreReportTest.queryIsRenewedWhenItsOldestMessageCanNoLongerBeResent` |
| A full reconciliation did work that a full store had postponed by 10 minutes, once space was free | `checkReconciled` counts that work as pending, which it is | |
