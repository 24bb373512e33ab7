# PG8: a resend reads as a new message

**Found by.** An independent test of the chat page, by a model.

**Symptom.** Both sides showed the time of the resend, and in different orders.

**Cause.** A resend was a new outbox entry that shared only its sequence number with the first.

**Fix.** It inherits the time of writing and the position in the conversation, and `created` reports that time.

**Cost.** In a resend, `expires` less `created` exceeds the TTL.

**Test.** `MessageIdentityTest.resendKeepsItsTimeAndPositionOnBothSides`.
