# TU3: an office that is upgraded after its phones never gets their reports (open)

**Found by.** The tester of upgrades.

**Symptom.** [HI6](HI6.md) and the repair of [TO2](TO2.md) have no effect for those phones.

**Cause.** 0.5.0 acknowledges and drops the notice, which is repeated only to a new incarnation.

**Fix.** None yet; upgrade the offices first. The office could confirm a report by a notice of its own, until which the phone repeats it rarely.

**Test.** Only the tester's script, since it needs release 0.5.0.
