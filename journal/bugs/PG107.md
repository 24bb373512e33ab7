# PG107: an alarm that was too long lost its text and position (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** The form closed, and the only offer was a retry that failed alike.
- **Cause:** Only the node can measure a text, and the failure box had no way back.
- **Fix:** The form returns with both values and the cause.
- **Cost:** None.
- **Test:** `AlarmReportTest.textThatIsTooLongReturnsWithItsPosition`.
