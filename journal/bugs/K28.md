# K28: a lost cancellation of a deleted message leaves a gap

**Found by.** The project's own fault tests and reviews.

**Symptom.** The recipient showed a gap for a message that never left. Also, a cancelled message whose resend is lost shows no gap.

**Cause.** Only the message's own record made its cancellation due again. A cancellation closes the gap for good.

**Fix.** A deletion keeps a record with only the number, until the retention ends.

The second part is open: no later packet says that the number is in use again. The sender sees that resend as `unconfirmed`.

**Cost.** About 80 bytes for each deleted, cancelled message.

**Test.** `MessageIdentityTest.lostCancellationOfADeletedMessageIsRepeated`; `lostResendOfACancelledMessageIsAGap` is expected to fail.
