# ST23: an open that failed on read errors had already truncated the head segment

- **Found by:** an independent test of the store, by a model.
- **Symptom:** One `status` failed with "Input/output error", and left 313 of 347 messages.
- **Cause:** Recovery truncated the head after reading only that segment. The limit of [ST21](ST21.md) was exceeded later, in the older segments.
- **Fix:** Recovery reads every segment before it discards a tail or rewrites the head.
- **Cost:** One more read of the log before each of those two steps; none after a clean stop. Errors that stay below 32 KiB during that read still cost their records.
- **Test:** `BadSectorTest.openThatFailsOnReadErrorsDiscardsNoRecord`
