# OP6: After an old operator.json, a rotation revokes other villages

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** One ordinary update erased the evidence of the restore, and the next rotation cut off a village that had been enrolled again.

**Cause:** As in [OP5](OP5.md).

**Fix:** As in OP5.

**Cost:** As in OP5.

**Test:** `DirectoryRestoreTest.oldStateIssuesAndKeepsTheReplacementOfARevokedCode`.
