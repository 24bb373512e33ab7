# GR62: a former member's refusal keeps a message refused

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The state was `refused` with a `refused_count` of 0, although all remaining members had the message.

**Cause.** The count left out former members, and the state did not.

**Fix.** Both leave them out, and so does `recipient_count` of a delivered message. The same holds for a message that expired before its only missing member was removed.

**Cost.** The message is `refused` or `unconfirmed` again if that member returns, and can then be resent.

**Test.** `GroupLossTest.refusalOfAFormerMemberDoesNotCount`, `messageThatExpiredOnlyForAFormerMemberIsDelivered`, `removed_member_keeps_message_refused.py`.
