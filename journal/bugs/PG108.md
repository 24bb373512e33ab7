# PG108: the banner hid the newest alarms (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** Of 8 open alarms a phone showed the oldest three, and no sign of more.
- **Cause:** The banner scrolls, and listed the oldest first.
- **Fix:** The newest come first, under a count that stays in view.
- **Cost:** None.
- **Test:** `AlarmReportTest.manyOpenAlarmsShowTheirCountAndTheNewestFirst`.
