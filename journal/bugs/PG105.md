# PG105: an alarm beyond the allowance looked urgent (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** The 13th alarm of a day travelled as an ordinary message, and the page did not say so.
- **Cause:** The response lacked `urgent`.
- **Fix:** It has it, and the page and `alarm raise` say so.
- **Cost:** None.
- **Test:** `AlarmReportTest.alarmBeyondTheDailyLimitSaysThatItIsOrdinary`.
