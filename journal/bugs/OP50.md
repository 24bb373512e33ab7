# OP50: a merge of different rows drops routes and moves a village

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** One copy renamed Ford, and the other added Farm with a route to Ford. The merge lost that route, and moved Farm to another zone without confirmation.
- **Cause:** The merge ([OP40](OP40.md)) combined rows by name, although routes and zones make them depend on each other.
- **Fix:** All rows are one item, so a merge signs only a table that one copy had. If both have changed it, the later file's applies, and the command says so.
  Rewriting the routes was rejected: it leaves duplicates ([OP51](OP51.md)) and unconfirmed zone changes.
- **Cost:** The operator repeats the other change with `network update`, even if it was independent. A village that this adds again needs a new code and a new bundle ([OP55](OP55.md)).
- **Test:** conflictingSpreadsheetsAreNotCombined (since 8e0efdf2: `DirectoryRestoreTest.mergeOfDifferentRowsNeedsASpreadsheetWithTheVillagesOfBoth`), `renamingToTheNameOfALaterCourierIsAConflict`
