# GR13: expired messages keep an inbox full

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** A new message stayed `sent` although the inbox held only expired ones and one other.

**Cause.** Expired messages were retired only from the head of the queue.

**Fix.** A full inbox retires all of them.

**Cost.** A scan when the inbox is full.

**Test.** `QuotaTest`; `expired_messages_keep_inbox_full.py`.
