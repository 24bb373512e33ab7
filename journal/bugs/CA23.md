# CA23: a moment under yesterday's date charges yesterday's usage to today

**Found by:** an independent test of carriers, relays and gateways, by a model.

**Symptom:** After a restart with a stale time and its correction, a gateway reported yesterday's 635 kB as today's, and paused until 18:00.

**Cause:** A regression of [CL6](CL6.md). Going back loaded yesterday's total, and the step forward carried all of it into today.

**Fix:** The budget stores the usage with which the clock entered a day, as an optional fourth field of `gateway-usage`. A step forward adds only the bytes transferred since.

**Cost:** None measured.

**Test:** `DataBudgetTest.staleDateChargesTodayOnlyWhatWasUsedUnderIt`.
