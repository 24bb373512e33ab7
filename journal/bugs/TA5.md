# TA5: an alarm that was raised while a team change was in transit reached neither team (fixed)

- **Found by:** The tester of the alarm fixes.
- **Symptom:** The former team withheld the alarm. When the notice arrived, the alarm became `refused`, and the new team never got it.
- **Cause:** The recipients were computed only when an alarm was raised.
- **Fix:** After each change of a contact or a group, `AlarmForwarder` copies an undelivered, unexpired alarm whose recipient is gone to that one's successor. It covers teams, supervisors and revoked offices.
- **Cost:** The copy is a new message, with a new TTL; [TV1](TV1.md) gave it the original's time. The original stores the flag 64. If the notice takes longer than the TTL, nothing is forwarded.
- **Test:** `AlarmConvergenceTest.alarmArrivesDespiteSecondmentsAndChangesInTransit`, and `AlarmRecipientTest`'s three tests of forwarding.
- **Failed attempt:** The first version also forwarded to a secondment's team. That set the flag before the own office's next team was known (1 of 200 histories).
