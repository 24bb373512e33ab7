# OP13: With an old operator.json, a gateway removes later villages

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The map was encoded again from the old rows.

**Cause:** As in [OP5](OP5.md).

**Fix:** As in OP5.

**Cost:** As in OP5.

**Test:** `DirectoryRestoreTest.oldStateKeepsALaterVillageAndItsCode`.
