# TV1 to TV4: the forwarding of an alarm missed three changes (fixed)

**Found by.** The tester of the fix of [TA5](TA5.md). Release 0.5.0 loses the first three alarms too.

| ID | Symptom | Cause |
|---|---|---|
| TV1 | The office exchanged all teammates. An alarm raised before the phone knew was `cancelled`, and nobody got it | Nothing was forwarded while the conversation accepted alarms |
| TV3 | The supervisor changed, and the former one stayed on the staff with the phone off. The alarm stayed `sent` | The same |
| TV2 | The office moved the worker, and undid that. The alarm and its copy were both `refused` | A refused copy counted as one that exists |
| TV4 | A forwarded alarm was dated 50 h after its position | It was a new message |

**Fix.** One invariant in `AlarmForwarder`: while an unexpired alarm has reached nobody, it is pending for everyone who now has its role. A holder without a copy gets one with the original's time of writing.
A team's copy that is not pending for each present member is resent to the present roster, under the same ID, so nobody gets it twice. The check also runs after a refusal, and when a device connects.

**Rejected.** A new message for a changed team: the members that stayed would get two alarms. An ordinary resend: it never reaches a member who was added after the writing.
One resend for each state of the roster: a refusal names no attempt, so a late one for the first attempt would end the second for good. Without a new fact, the resend therefore waits 15 minutes, and twice as long each time.

**Cost.** A member who joins a chosen team reads an earlier alarm that nobody has received. An undelivered alarm to a former supervisor also goes to the present one, if that is a recipient. Each resend is a row in the outbox.
An alarm that a former holder has received, and not acknowledged, is not forwarded.

**Tests.** `AlarmConvergenceTest.alarmDuringChangesReachesSomeoneInEachRole`, of whose first 16 histories 15 failed before the fix: 3 with a lost alarm, and 12 earlier with a wrong time. `AlarmRecipientTest` has one test for each ID.
