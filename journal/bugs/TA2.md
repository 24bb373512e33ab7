# TA2: a supervisor who was also a contact by invitation was never replaced (fixed)

- **Found by:** The tester of the alarm fixes.
- **Symptom:** After that supervisor's departure, the alarm went only to them, without a warning.
- **Cause:** `OfficeRoles` took the office from the contact's origin, which an invited contact lacks.
- **Fix:** It falls back on any office's Bind of the contact's devices. An office's Retire holds no invited contact, so one that has departed and has no successor is reported as `departed`.
- **Cost:** One more value of `unreachable_reason`.
- **Test:** `AlarmRecipientTest.supervisorKnownByAnInvitationIsReplaced`, `departedColleagueKnownByAnInvitationIsReportedUntilChosenAgain`, `AlarmConvergenceTest.alarmArrivesDespiteSecondmentsAndChangesInTransit`.
- **Failed attempt:** The first version only replaced the supervisor. In about a fifth of 200 histories an invited colleague then departed without a successor or a warning.
