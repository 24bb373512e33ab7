# K55: a restore can reuse the address of a lost disk's reset

**Found by.** the fault test with real daemons.

**Symptom.** Carriers can link two resets of one day, and hold only the first.

**Cause.** A restored node cannot know which of the four shared addresses its lost disk used that day.

**Fix.** The collision no longer delays the recovery ([K2](K2.md)). The reuse itself remains: the contact cannot test more addresses for an event that it has no sign of, and waiting for an unused day would delay every restore by up to 24 h.

Two restores of one backup differ only in their random numbers and their clocks. So with N tested addresses a day, either two first resets collide with a probability of at least 1 / N, or the time selects the address. None of these is built, and the figures are computed:

| Option | Two first resets collide | Cost |
|---|---|---|
| Today: 4 random addresses | 25% | |
| 16 random addresses | 6% | Four times the reset tests of every channel, where a phone has 10 tests for each channel in all |
| The 6-hour slot selects the address | Never across slots, and always within one | Restores in quick succession become worse |
| The same, and wait for the next slot | Never, with correct clocks | 3 h on average and up to 6 h for each restore, and as much for each repeat. A repeat could no longer move to another address, which [ended stalled recoveries](../recovery-generations.md#what-the-model-missed) |
| Send only directly for the first hours | Only after those hours | The same delay for every distant contact |

**Cost.** None.

**Test.** `RecoveryTest`; one that is expected to fail shows the reuse.
