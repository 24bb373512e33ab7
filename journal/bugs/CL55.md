# CL55: `settings` failed on a read-only disk

- **Found by:** an independent test of the clients, by a model, as a lead from reading.
- **Symptom:** Without options the command only reads, but it was refused.
- **Cause:** It always used the PUT operation.
- **Fix:** Without options it reads the status.
- **Cost:** None.
- **Test:** `MessageCommandsTest.settingsAreListedOnAReadOnlyDisk`
