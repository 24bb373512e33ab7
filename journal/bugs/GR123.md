# GR123: a resend is shown last in a list that the member had removed

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** The member was added again, and saw the messages as 1, 3, 2.

**Cause.** `Channel.forgetDevice` started a new session in the receive order, which gave the list's stream a new rank.

**Fix.** A group keeps its receive order when it is removed, as it does after a leave.

**Cost.** A list that 0.3.0 has removed keeps its new rank. If the member had also deleted a message there, and its receipt was lost, a resend shows that message again, as it did before this fix.

**Test.** `RemovedGroupTest`; `removed_list_misorders_resend.py`.

**Outcome.** Fixed by [the upgrade](../upgrade.md): a resend has the order key of its message, and is a possible duplicate if an earlier release may have shown it. Test: `ResendMigrationTest.resendKeepsItsPositionInAListThatAnEarlierReleaseRemoved`.
