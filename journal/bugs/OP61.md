# OP61: a corrected position counts as a change of each route through it

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** One copy moved a village by 100 m, and the merge discarded the other's change of a courier's route or of the office.
- **Cause:** The history compared routes and the office by position.
- **Fix:** It compares names, after applying the update's renamings.
- **Cost:** None.
- **Test:** `DirectoryRestoreTest.correctedPositionDoesNotConflictWithARouteOrTheOffice`
