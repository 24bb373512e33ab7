# ST38: a stale `.history` makes a whole backup directory unopenable

- **Found by:** an independent test of the fix of [ST31](ST31.md), by a model.
- **Symptom:** A backup directory with two histories was refused after `rsync` had skipped `.history`, or after a copy from a disk that had lost power.
- **Cause:** An end in `.history` below the highest watermark counted as proof of an older copy over a newer one. The file is not synced and keeps its size, so it is often stale.
- **Fix:** That refusal is removed ([ST37](ST37.md) has the rule). An fsync would not help against a skipped file. A narrower refusal would still reach some whole backups, since both cases can leave the same watermarks and heads.
- **Cost:** The remainder of [ST29](ST29.md) is open again.
- **Test:** OverwrittenStoreTest.checkedBackupWithAStaleHistoryFileOpensWithItsLastCopy (deleted in 5e74d200), randomBackupsWithMissingMetadataOpenWithTheLastCopy (since 5e74d200: `OverwrittenStoreTest.randomBackupsOfARunningNodeKeepTheLastCopy`)
