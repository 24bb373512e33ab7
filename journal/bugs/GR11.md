# GR11: a sent message stalls after an unblock

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** It stayed `sent`, and after a restart arrived at the top of the conversation.

**Cause.** The removal stopped it only in memory, and the renumbering then left it without a number.

**Fix.** An unblock resumes the unexpired messages that had left, as a restart did, and they keep their positions ([GR12](GR12.md)).

**Cost.** None.

**Test.** `DuplicateContactTest.unblockResumesASentMessageAtItsPosition`; `sent_message_stalls_after_unblock.py`.
