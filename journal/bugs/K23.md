# K23: a restore revives a cancelled message

**Found by.** The project's own fault tests and reviews.

**Symptom.** The message was delivered after all.

**Cause.** The backup predates the cancellation.

**Fix.** A recipient that has the cancellation refuses the message, unless it is a resend. No more is possible: a backup is the same whether or not the message was later cancelled, so if the cancellation never left, the fact is on no disk. A team has no cancellation notice.

**Cost.** None. The recipient remembers the last 16 cancellations.

**Test.** cancelledMessageThatARestoreRevivesIsRefused (since f9dde649: `MessageIdentityTest.restoreDoesNotReviveACancelledMessage`).

**Outcome.** Fixed by [message identities](../message-identity.md). A message that is queued in a restored backup waits for a resend. Test: `RestoreRepeatTest.messageThatWasCancelledAfterTheBackupIsNotSentByItself`.
