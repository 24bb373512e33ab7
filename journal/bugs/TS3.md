# TS3: bad sectors stopped an overwritten directory for good

**Found by.** The tester of the fixes of the store.

**Symptom.** With 16 KiB unreadable, a directory over which a copy had been put back failed at each start.

**Cause.** The check for mixed copies is a recovery, so the node's opening counted as a reload in the grace period, which each process starts anew.

**Fix.** The grace period applies only if a sector is bad that the previous recovery had not declared lost. Each recovery still tries the disk first.

**Cost.** None.

**Test.** `TransientReadErrorTest.sectorsThatWereDeclaredLostNeedNoSecondGracePeriod`.
