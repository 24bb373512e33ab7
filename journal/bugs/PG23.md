# PG23: health.html uses two clocks, and an outdated relay is `ok`

**Found by:** an independent test of the pages, by a model.

**Symptom:** "300 silent" under the date of their reports.

**Cause:** States used the node's time, and the title and totals the system's. A relay's network file was shown, but not judged.

**Fix:** All use the node's time. A relay that still reports an outdated file `--silent-after` past the last signing or key switch has the state `warning`.

**Cost:** None.

**Test:** `OperatorCommandsTest.healthPageHasTheDateOfTheNode`, `RelayHealthTest`.
