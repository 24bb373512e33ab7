# ST50: after a restore, messages of earlier releases are reported as lost

**Found by.** An independent test of upgrades, by a model.

**Symptom.** After the restore of a complete backup, the sender saw a `refused_count` for team messages of 0.2.0, and for messages that the recipient had deleted before its upgrade. Nothing was shown twice.

**Cause.** The recipient reports each ID of which it has no record. Those releases dropped a deleted message's record, and 0.2.0 gave each member's copy its own ID.

**Fix.** Open; no code was tried. A dropped record and one that the backup lacks look the same, and the query has no times. Asking about no message from before the upgrade would hide the true losses of an older backup.

**Cost.** A false report, for at most 30 days after such a message was written.

**Test.** `ResendMigrationTest.messageThatAnEarlierReleaseForgotIsNotReportedAsLost` is expected to fail; `restore_reports_old_messages_as_lost.py`.

**Outcome.** Fixed by [the upgrade](../upgrade.md): the loss query skips the messages of 0.3.0 and earlier, which also hides their true losses. Test: `ResendMigrationTest.messageThatAnEarlierReleaseForgotIsNotReportedAsLost`. `messageOfAnEarlierReleaseThatABackupLacksIsReportedAsLost` shows what remains, and is expected to fail.

**Over 1,000 lost messages.** The query covered only the last 1,000, so earlier lost ones stayed `delivered`. It now takes a further page whenever a loss lies among the oldest 100 that it has covered, which costs 4 bytes for each message. Test: `LossQueryTest`.
