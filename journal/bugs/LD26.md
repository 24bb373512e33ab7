# LD26: a restore that ends in a new session loses messages without a report

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Bob restored a backup from before a second invitation. Alice was not told of the restore, and the delivered messages that the backup lacked were never offered again. The same followed an invitation that overtook the reset.

**Cause.** Only a reset made the sender ask about them, and here a new session ends the reset before the sender has applied it.

**Fix.** A restored node whose unconfirmed reset ends in a new session says so with notice 10, and the sender then reports the restore and sends its query.

**Cost.** One envelope, which is not renewed after 72 h. The restored node shows no gap for these messages. A contact that the backup lacks altogether is not told.

**Test.** `ReconnectionTest.backupFromBeforeAReconnectionReportsItsRestoreAndItsLoss` and `reconnectionBeforeTheRecoveryStillReportsLostMessages`, `restore_from_before_reconnection_reports_no_loss.py`.
