# TV1 to TV4: the forwarding of an alarm misses three changes (open)

**Found by.** The tester of the fix of [TA5](TA5.md). Release 0.5.0 loses the first three alarms too.

| ID | Symptom | Cause |
|---|---|---|
| TV1 | The office exchanges all teammates. An alarm raised before the phone knows is `cancelled`, and nobody gets it | `AlarmRouter.listReplacementIds` returns nothing while the team accepts alarms, and the new members only count as missed |
| TV3 | The supervisor changes, and the former one stays on the staff with the phone off. The alarm stays `sent` | The same early return |
| TV2 | The office moves the worker, and undoes that. The alarm and its copy are both `refused` | `AlarmForwarder.forwardAlarm` counts a refused copy as one that exists |
| TV4 | A forwarded alarm was dated 50 h after its position | It is a new message |

**To try.** Decide by the state of each copy, not by the conversation: resend an undelivered alarm that can be resent, and copy it to every present recipient that has no live copy.

**Tests.** None yet.
