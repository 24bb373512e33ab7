# TS7: the restore of a salvaged backup gave no warning

**Found by.** The tester of the fixes of the store.

**Symptom.** 180 of 1,500 messages were missing, and only the export had said so.

**Cause.** The export opens the node, whose first commit compacts the damage, so the archive was intact.

**Fix.** The archive has an empty entry `.damaged` if the opening found damage, and `backup restore` warns of it.

**Cost.** A daemon's backups have the entry until it restarts, also if the parity repaired everything.

**Test.** `BackupTest.restoreReportsDamageThatTheExportHasCompacted`.
