# OP23: A relay does not report a new warning at once

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** No report followed `clock_differs` for up to an hour.

**Cause:** The reporter checked hourly.

**Fix:** It checks every 10 s.

**Cost:** A status and a read of the last report every 10 s.

**Test:** `OperatorCommandsTest.runningRelayWritesADueReportWithinSeconds`.
