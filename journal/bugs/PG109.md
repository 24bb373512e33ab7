# PG109: a partial alarm was reported as a failure (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** With one connected and one invited recipient the box named only the failure, although both copies were stored.
- **Cause:** The page merged waiting and refused recipients, and omitted the others.
- **Fix:** The box says for whom the alarm leaves, may not arrive, waits, and was refused.
- **Cost:** None.
- **Test:** `AlarmReportTest.resultNamesWhoGetsTheAlarmWhoWaitsAndWhoDoesNot`.
