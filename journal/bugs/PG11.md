# PG11: removing a contact whose invitation was used blocks the inviter

**Found by.** an independent test of the chat page, by a model.

**Symptom.** After the advice to remove such a contact, the inviter's messages to a shared team never showed.

**Cause.** Every removal blocked the contact's key, which here came only from the pasted invitation.

**Fix.** Removing a contact in the state `invitation_used` stores no block.

**Cost.** None.

**Test.** `ReplacementReportTest.removingAContactWhoseInvitationWasUsedBlocksNobody`.
