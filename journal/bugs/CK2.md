# CK2: a jump of the date moves a visitor's home zone

**Found by.** the audit of the wall clock, by a model

**Symptom.** A phone on a day trip whose date jumped ahead took that zone for its home, and kept it after the correction. Its contacts then wrote to the wrong zone.

**Cause.** The jump counted as a night and a stay of 20 h. Only a step back shifted the history.

**Fix.** A jump of the wall clock against the monotonic one shifts the history too.

**Cost.** None. A start under a wrong date still looks like a power-off in that zone; a night at home undoes it.

**Test.** `ClockFaultTest.dateThatIsTooLateDuringAVisitDoesNotMoveTheHome`
