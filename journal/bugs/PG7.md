# PG7: a cancelled resend claims that the message never left

**Found by.** An independent test of the chat page, by a model.

**Symptom.** The page said "It never left this phone", while the recipient had the message.

**Cause.** The state described the last send alone.

**Fix.** A resend records whether an earlier send may have left, and is then `unconfirmed` when cancelled.

**Cost.** None.

**Test.** `MessageIdentityTest.cancelledResendOfAMessageThatHasLeftIsUnconfirmed`.
