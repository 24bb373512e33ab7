# PL15: a kill while the app overwrites a backup loses both

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** The file was truncated before the new backup was written.

**Cause.** A document provider has no atomic replacement, and the undo of PL1 needs a live process.

**Fix.** The app refuses a file that is not empty (`backup_exists`), as the CLI does.

**Cost.** The owner saves under a new name, which Android's picker proposes by default, and deletes old backups by hand.

**Test.** `BackupDocumentTest.earlierBackupIsNeverOverwritten`
