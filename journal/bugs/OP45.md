# OP45: a courier that two copies have enrolled is cut off without a notice

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** The phone with the restored copy's code was `revoked` after the next rotation.
- **Cause:** The merge keeps one holder for a name, and said so only for a village.
- **Fix:** It says that the phone needs a new code. Keeping both under two names was rejected: `network revoke NAME` would then leave one of them enrolled.
- **Cost:** The operator must take a new code to that phone before the next key switch.
- **Test:** `DirectoryRestoreTest.courierThatBothCopiesHaveEnrolledIsToldToGetANewCode`
