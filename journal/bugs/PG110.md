# PG110: a backup's password with a final space did not restore (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** The page saved the backup, and `backup restore` refused the same password.
- **Cause:** The page trims it, since a phone's keyboard appends spaces. Only the app's restore tried the trimmed form too.
- **Fix:** That second attempt moved into `Backup.read`, so every restore makes it, also for older backups.
- **Cost:** A wrong password with outer spaces takes two key derivations.
- **Test:** `DeviceTest.passwordThatEndsInASpaceRestoresAsItWasTyped`.
- **Regression:** The rewrite that streams backups (SR7) dropped the second attempt, and the app's test found that. `Backup.openWithSecret` now serves both readers.
