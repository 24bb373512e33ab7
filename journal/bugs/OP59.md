# OP59: a merge without a conflict swaps zone IDs

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** A restored copy added two villages in two updates. The merge swapped their zones without confirmation, and a waiting message did not arrive.
- **Cause:** The merge kept the copy's rows, but planned their zones again from the later file. IDs depend on the order of the changes.
- **Fix:** If only that copy has changed the rows or `min_zone_population`, the merge continues its zone map, with its site IDs and retired zones.
- **Cost:** If one copy has changed the rows and the other the minimum, the zones are still planned again, and the command lists each move.
- **Test:** `DirectoryRestoreTest.mergeKeepsTheZonesOfTheCopyWhoseRowsItKeeps`
