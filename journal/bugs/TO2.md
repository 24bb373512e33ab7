# TO2: an office that was regrouped under 0.5.0 ran out of memory after the upgrade

**Found by.** The tester of offices.

**Symptom.** 1,280 workers and 8 regroupings made the first start issue about 290,000 facts, in a heap for 512 MB.

**Cause.** The repair of [HI2](HI2.md) introduced every pair that a Remove of 0.5.0 had separated, since acknowledgments do not show whether the pair is connected.

**Fix.** The phone knows that. It reports an unconnected contact that such a Remove has separated from it, and the office introduces only reported pairs.

**Failed attempt.** Reporting a contact without keys found none: an unanswered handshake has keys.

**Cost.** A stuck contact recovers once the office and the phone that has the contact are upgraded.

**Test.** The tester's script, and one that upgrades a stuck pair of 0.5.0's daemons. There is no unit test, because this release cannot issue such a Remove.
