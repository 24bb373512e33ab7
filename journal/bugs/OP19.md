# OP19: Removing the office's row moves the node to the first row

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Phones at the office took no further update, and nothing was printed.

**Cause:** The first row was the fallback.

**Fix:** The nearest village takes over, the command says so, and `--office` names another. The same listing now has the couriers that lose a stop, their gateway role or their whole route.

**Cost:** None.

**Test:** `ChangedRowTest.removedOfficeIsReplacedByTheNearestVillageOrTheNamedOne`, `removalListsTheCouriersThatItChanges`.
