# SE10: the upgrade turns a pending jump of the clock into downtime

- **Found by:** an independent test of the store, by a model, from the source.
- **Symptom:** After an upgrade from 0.3.0 with a wrong date, the estimated time followed that date at once. A full outbox frees space by that time.
- **Cause:** The old record does not say whether its lead is a jump or downtime. It was dropped, and the first reading found it again as downtime.
- **Fix:** That lead keeps the 72 hours of downtime ([SE5](SE5.md)), but stays out of the estimate until then. Giving it the period of a jump would leave a device that is off at night behind for 30 more days.
- **Cost:** Real downtime from before the upgrade counts only after 72 hours of uptime.
- **Test:** `NodeClockTest.lagOfAVersion1RecordIsNoDowntimeAndEndsAfterThreeDays`
