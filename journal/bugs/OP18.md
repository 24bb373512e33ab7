# OP18: An unchanged spreadsheet changes zones

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The second update with one spreadsheet split a zone.

**Cause:** A split is tried only among the rows that a zone had before, so a row that joined it could enable one in the next update.

**Fix:** A zone splits only in an update that changes one of its rows or the minimum. Planning to a fixed point was rejected: existing networks would still split at an unrelated edit.

**Cost:** A zone that could split stays whole until one of its rows changes.

**Test:** `ChangedRowTest.unchangedSpreadsheetChangesNoZone`.
