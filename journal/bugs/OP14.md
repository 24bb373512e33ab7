# OP14: With an old operator.json, `network enroll` writes a revoked code

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The phone was `revoked` after its first encounter. `init --network` did the same.

**Cause:** As in [OP5](OP5.md).

**Fix:** As in OP5.

**Cost:** As in OP5.

**Test:** `DirectoryRestoreTest.oldStateIssuesAndKeepsTheReplacementOfARevokedCode`.
