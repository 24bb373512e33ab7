# OP11: An update cancels the one-time codes of the operator's node

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The new phone stayed `pending`.

**Cause:** Each update enrolls the node again, and every enrollment removed the issued codes.

**Fix:** They are removed only if the holder changes, as after a revocation of the office.

**Cost:** None.

**Test:** `RevocationTest.oneTimeCodeOfTheOperatorsNodeSurvivesAnUpdate`.
