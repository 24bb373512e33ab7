# AR2: the first screen called a delivered alarm undelivered (fixed)

- **Found by:** The tester of the alarm fixes.
- **Symptom:** It read "Expired, not delivered" for an alarm that the second recipient had received.
- **Cause:** Without an acknowledgment, `describeOwnAlarm` showed the first recipient's copy.
- **Fix:** It shows the copy that has come furthest.
- **Cost:** None.
- **Test:** `AlarmReportTest.firstScreenShowsTheCopyThatHasComeFurthest`.
