# TC2: after an alarm, an outage held the whole backlog

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** The backlog was sent into the outage and held, and later messages overtook it.

**Cause.** A message that had been accepted ahead of the cursor counted as an accepted probe, without a request. After a probe, any failure held a message.

**Fix.** A probe is always a request, and skips accepted messages. An accepted probe holds the stalled message if it fails again, and others only if they fail in the same way; and none once the stalled one is accepted.

**Cost.** A failing message with only accepted ones behind it keeps the cursor until another message arrives, which waits up to 30 s for its probe.

**Test.** `test_outage_after_an_accepted_alarm_holds_nothing` in `tools/bridge-test`.
