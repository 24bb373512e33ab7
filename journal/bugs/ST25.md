# ST25: a backup succeeded although most of the log could not be read

- **Found by:** an independent test of the store, by a model.
- **Symptom:** With read errors during `backup export`, the command reported success, and the backup could not be restored.
- **Cause:** A snapshot reads through a read-only view, which [ST21](ST21.md) exempted from the limit of 32 KiB.
- **Fix:** The view takes the limit of the store that it reads. Only a store on a read-only disk has none.
- **Cost:** With lasting damage of over 32 KiB, an export needs a read-only mount. Still open: below the limit, a backup omits unreadable sectors without a warning.
- **Test:** `BadSectorTest.widespreadReadErrorsFailASnapshotUnlessTheDiskIsReadOnly`
