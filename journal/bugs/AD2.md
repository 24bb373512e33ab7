# A merge revoked the valid code of a village that had been revoked twice

- **Found by:** the tester of the operator's tools
- **Symptom:** Ford was revoked before and after the backup. The merge revoked its present code, and its phones had to enroll in person.
- **Cause:** A copy records only a village's last revocation. The backup's earlier one was therefore unknown to the other copy, and counted as new.
- **Fix:** A village's revocation is not new if the other copy has revoked its replacement.
- **Cost:** None.
- **Test:** `DirectoryRestoreTest.mergeKeepsTheCodeOfAVillage…`, `RevocationConvergenceTest`
- **Rejected:** Keeping every record: it would not help with files that 0.5.0 has signed.
