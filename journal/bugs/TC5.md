# TC5: a held alarm waited behind the held backlog

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** After a restart of the bridge, it was the 101st request.

**Cause.** The scan for alarms began at the cursor, and held messages are retried by number.

**Fix.** At the start, and after a move of the cursor, the held messages are scanned for alarms too.

**Cost.** One listing of the held messages.

**Test.** `test_held_alarm_precedes_held_messages_after_a_restart` in `tools/bridge-test`.
