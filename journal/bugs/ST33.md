# ST33: a read-only backup directory opens an abandoned history

- **Found by:** an independent test of the store, by a model.
- **Symptom:** On a read-only mount, `outbox` and `backup export` returned the abandoned messages, and none of the last copy.
- **Cause:** A store in memory had no watermarks, so recovery did not separate the copies, and the export read every segment on disk.
- **Fix:** The watermark files are read without a change, and the export takes the recovered files in memory. A lost tail is now reported there too.
- **Cost:** A directory that would be refused on a writable disk is refused here too.
- **Test:** OverwrittenStoreTest.readOnlyBackupOpensAndExportsItsLastCopy (deleted in 5e74d200)
