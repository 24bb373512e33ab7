# K28: a lost cancellation of a deleted message leaves a gap

**Found by.** The project's own fault tests and reviews.

**Symptom.** The recipient showed a gap for a message that never left. Also, a cancelled message whose resend is lost shows no gap.

**Cause.** Only the message's own record made its cancellation due again. A cancellation closes the gap for good.

**Fix.** A deletion keeps a record with only the number, until the retention ends.

A resend withdraws the cancellation, and ends its repeats, so its loss is a gap unless the cancellation had left. Cancelling that resend sends a new one.

The rest is open: no later packet says that the number is in use again. A new number would move the message, and a second number for one message would be a false gap on 0.3.0. The sender sees that resend as `unconfirmed`.

**Cost.** About 80 bytes for each deleted, cancelled message.

**Test.** `MessageIdentityTest.lostCancellationOfADeletedMessageIsRepeated`, `resendWithdrawsTheCancellationUntilItIsCancelledToo`; `lostResendOfACancelledMessageIsAGap` is expected to fail.

**Outcome.** Fixed by [message identities](../message-identity.md). A resend raises the void counter, and the recipient applies the highest. Test: `MessageIdentityTest.lostResendOfACancelledMessageIsAGap`.
