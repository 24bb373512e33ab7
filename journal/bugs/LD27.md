# LD27: a receipt that arrives after the news of a restore hides the loss

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** The message was `delivered` and could not be resent, and the restored recipient kept a gap.

**Cause.** The sender asked once, about what was acknowledged when it learned of the restore.

**Fix.** It also asks about each message from before the restore that is acknowledged later. Rejected: including pending messages in the first query, because `receive` would then withhold those that were merely in transit.

**Cost.** One query for each batch of such receipts. The batch is in memory until the next run of due tasks, so a crash in between loses the query.

**Test.** `RestoreRepeatTest.receiptOfTheLostDiskThatFollowsTheResetHidesNoLoss`, `late_receipt_hides_lost_message.py`.
