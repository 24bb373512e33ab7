# K54: a repeated page shows which block a phone needs (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** On a slow link, a relay that repeats a page learns which block a phone needs, and knows its uploader.
- **Cause:** See "What still leaks" in the [threat model](../../docs/threat-model.md).
- **Fix:** Not attempted.
- **Test:** None.
