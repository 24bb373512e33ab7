# K22: a resend after a restore is handed out again (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** A recipient shows a message, is restored before its receipt leaves, and refuses the message. The resend is shown a second time.
- **Cause:** The backup has no record of the first send, and the sender cannot tell a message that the lost disk showed from one that never arrived.
- **Fix:** Open. Withholding the resend from `receive` would lose every refused message that had not been shown. Each disk shows it once.
- **Test:** `MessageIdentityTest.resendOfARefusedMessageIsNotHandedOutAgain`, expected to fail.
