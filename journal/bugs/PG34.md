# PG34: a merge of two contacts erases one of their drafts

- **Found by:** an independent test of the page, by a model.
- **Symptom:** If both contacts had a draft, only one remained.
- **Cause:** `Drafts.moveDraft` kept only that of the remaining contact.
- **Fix:** The drafts are joined, with a line break and without an idempotency key.
- **Cost:** A joined draft may exceed the limit, and the page shortens it at the next edit.
- **Test:** `MergedDraftTest`
