# RO6 and FD108: a staff sync disabled the alarm without a warning (fixed)

- **Found by:** The tester of a roll-out, and the tester of other products' reports.
- **Symptom:** After a move, a renamed team, a departure or a replaced office, `status` had no warning, and the next alarm was refused.
- **Cause:** The recipients were fixed contact IDs, and nothing watched them.
- **Fix:** They follow the office's facts, and any that an alarm may not reach raises `alarm_recipient_unreachable`, a removed one included. The app also posts a notification. [The design](../alarm-recipients.md) has the rules.
- **Cost:** One more Bind for each supervised worker when an office upgrades, and two for a change of supervisor.
- **Test:** `AlarmConvergenceTest`, `AlarmRecipientTest`, `AlarmReportTest.removedRecipientRaisesAWarningUntilAnotherIsChosen`.
