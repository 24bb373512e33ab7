# TA1: after a secondment, alarms went only to the office that had deleted the row (fixed)

- **Found by:** The tester of the alarm fixes.
- **Symptom:** 21 days after a second office had deleted its row, an alarm reached nobody, with exit status 0 and no warning.
- **Cause:** The fix of RO1 took a later card for a transfer, and replaced recipients that still worked.
- **Fix:** A later card adds its office's successors, and the chosen ones stay as `former_office`. [The design](../alarm-recipients.md) has the rules.
- **Cost:** After a real transfer the warning stays, and `alarm raise` exits with 1, until the owner removes the former recipients. Each added recipient takes one of the day's 12 urgent alarms, so the former ones come last.
- **Test:** `AlarmConvergenceTest.alarmArrivesDespiteSecondmentsAndChangesInTransit`, of whose 8 histories 7 failed before this fix and that of TA5; `AlarmRecipientTest.everyOfficeSinceTheChoiceIsARecipient`.
