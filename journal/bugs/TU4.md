# TU4: a replacement from before the upgrade is still waived after a transfer (open)

**Found by.** The tester of upgrades.

**Symptom.** As in [TO4](TO4.md), if the office replaced the phone under 0.5.0.

**Cause.** That Retire has no time, and the office does not issue it again.

**Fix.** None yet; replace the phone at the second office too. The office could repeat such a Retire with a time before it signs the departure.

**Test.** Only the tester's script, since it needs release 0.5.0.
