# AD9: a restored office gave the village's new key to a departed worker

**Found by.** The tester of the operator's tools.

**Symptom.** An office was backed up with a pending key grant, the worker departed, and the backup was restored. The office sent the grant before its first sync.

**Cause.** Only the commands checked the office's state, and not `GrantForwarder.findDueNotice`. `FactSender` had the same mistake with the Bind facts that were pending in the backup.

**Fix.** Neither is due unless the office is active. Retire and Remove facts, headers and inventories still leave, because they only cut off or catch up.

**Cost.** After a restore, present workers' grants and rosters wait for the sync.

**Test.** `KeyGrantTest.restoredOfficeSendsAStoredGrantOnlyAfterItsSync`, `OfficeTest.restoredOfficeSendsNoBindOfItsBackupBeforeItsSync`.
