# SR8 and KB40: backups of a damaged store

**Found by.** The tester of the store. KB40 was a known issue.

**Symptom.** A running node's log had two corrupt blocks. Export and restore succeeded without a word, and 23 of 1,500 messages were missing (SR8). With over 32 KiB unreadable, only a read-only mount gave a backup (KB40).

**Cause.** The export verified no checksum, and the restore's first commit compacted the evidence. A writable store never reads that many sectors as zeros, since the errors may pass.

**Fix.** A daemon or the app runs a recovery on the snapshot in memory, and refuses the backup if records would be lost. `backup restore` warns of any damage. If the store does not open, `backup export` opens it in memory,
saves what can be read under another name, and still fails, so that no script takes it for a whole backup.

**Cost.** A backup from a daemon takes as long as a start before its first byte, and the memory of a second index of records.

**Test.** `StoreFilesTest.snapshotOfASilentlyDamagedLogFailsItsCheck`, `BackupTest.restoreReportsDamageInTheBackup`. The salvage was checked with a preloaded library that fails reads.
