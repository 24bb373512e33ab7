# PG30: A failed backup was reported as an outage of the daemon

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** On a full disk, the page said "Driftpost is not running".
- **Cause:** The daemon answered the IOException with 503. Only the app's route had been corrected.
- **Fix:** Both use one conversion, to 507.
- **Cost:** None.
- **Test:** `DeviceTest.backupThatCannotBeWrittenIsNoOutage`
