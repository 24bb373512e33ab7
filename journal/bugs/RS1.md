# RS1: a rejoin resent an acknowledged alarm (fixed)

**Found by.** The tester of the fixes of [TV1](TV1.md), once on real daemons.

**Symptom.** A worker whose row was deleted raised an alarm, which the team refused and another recipient acknowledged. It rang in the team after the worker's return.

**Cause.** `RejoinResender` ([HI10](HI10.md)) looked only at the one message.

**Fix.** It skips an alarm that has an acknowledged copy, by the forwarder's rule.

**Wrong guess.** That a chosen team shows it. The fix of [XA1](XA1.md) hid that case, so the test sends to a team that is not chosen.

**Test.** `AlarmRecipientTest.rejoinResendsAnAlarmUnlessItIsAcknowledged`.
