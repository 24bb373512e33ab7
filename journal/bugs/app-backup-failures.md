# The app gave wrong causes for a failed backup or restore

- **Found by:** a review of the platform code, by a model, and a reading of the callers.
- **Symptom:** A backup that exhausted the heap ended the node's executor thread, and with it the app. A backup above the size limit was restored with "The password is wrong". A full disk gave "Driftpost is not running".
- **Cause:** Only `Exception` was caught, every refusal of a restore was taken for a wrong password, and every `IOException` for an outage.
- **Fix:** Both size failures have the code `backup_too_large` and their own texts, and a failed write is `storage_failed`.
- **Cost:** None. The app still seals a backup in memory.
- **Test:** `BackupDocumentTest.exhaustedHeapEndsABackupAndARestoreWithTheirCause`, `failureLeavesNoNewFile`
