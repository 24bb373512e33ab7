# K55: a restore can reuse the address of a lost disk's reset

**Found by.** the fault test with real daemons.

**Symptom.** Carriers can link two resets of one day, and hold only the first.

**Cause.** A restored node cannot know which of the four shared addresses its lost disk used that day.

**Fix.** The collision no longer delays the recovery ([K2](K2.md)). The reuse itself remains: the contact cannot test more addresses for an event that it has no sign of, and waiting for an unused day would delay every restore by up to 24 h.

**Cost.** None.

**Test.** `RecoveryTest`; one that is expected to fail shows the reuse.
