# LM7: `alarm list` omitted the newest alarms (fixed)

- **Found by:** The tester of real sizes.
- **Symptom:** Of 130 open alarms it printed the oldest 100, and no notice.
- **Cause:** `GET /v1/alarms` had a limit, but neither paging nor a total.
- **Fix:** The response has the newest 1,000 and the totals, and `before` pages. The command prints all open ones.
- **Cost:** With over 1,000 open alarms, a program now gets the newest instead of the oldest.
- **Test:** `AlarmReportTest.commandListsMoreOpenAlarmsThanOneResponseHas`.
