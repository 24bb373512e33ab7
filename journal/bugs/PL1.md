# PL1: on Android, saving a backup over an older one ruins both

**Found by.** an independent review of the platform code, by a model

**Symptom.** The page said "Backup saved", and the restore reported a wrong password.

**Cause.** From Android 10, the mode `w` does not truncate, so the tail of a longer file remained. Any failure also deleted the document, even an earlier backup.

**Fix.** `BackupDocument` gets the sealed backup, truncates an existing file, and syncs it. After a failure it puts the earlier content back, and deletes only a new file.

**Cost.** None remains: [PL15](PL15.md) replaced the overwriting with a refusal, since a kill during the write still cost the earlier file.

**Test.** `BackupDocumentTest`
