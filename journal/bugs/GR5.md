# GR5: deleting a resent message leaves its text on disk

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** The conversation was empty, and the log still had the text.

**Cause.** Each send has its own record, and the conversation shows only the last.

**Fix.** A deletion removes every record with the same first ID, except a [pending resend](ST47.md). Records of 0.3.0 are linked at load by their idempotency keys, and one whose resend was already deleted is removed.

**Cost.** None.

**Test.** `MessageIdentityTest.deletingAnySendErasesTheText`, `ContactMigrationTest`; `deleted_resent_message_stays_on_disk.py`, `deleted_resend_stays_on_disk.py`.
