# PG106: an expired alarm vanished (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** After 72 h without a peer, neither the first screen nor the alarm screen had it.
- **Cause:** `GET /v1/alarms` listed only unexpired ones.
- **Fix:** It lists them as `expired`. The first screen keeps the latest unless it was acknowledged or cancelled, and `alarm list` prints them.
- **Cost:** An unanswered alarm stays on the first screen until it is deleted, or another is raised.
- **Test:** `AlarmReportTest.expiredAlarmStaysOnBothScreens`.
