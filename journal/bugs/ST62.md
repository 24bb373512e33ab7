# ST62: damage to a device's record stops all sending to its contact

**Found by.** The simulator's seeds 1121, 1680, 4232, 7382 and 7524: 5 of the seeds 1..8000. Each reports `liveness: ... its keys were lost to damage; replace its phone`.

**Cause.** Read from the refusal, not traced: the sector that held the device's record is lost, and no earlier version of it survives. [ST61](ST61.md) is the same loss for a contact's record.

**Options.**

| Option | Result |
|---|---|
| Let the simulator accept the refusal after damage | Tried, and removed: 0.4.0's simulator had no such allowance |
| Keep a second copy of the keys in another sector | Not built: it protects one type of record |

**Fix.** The log's [parity](../log-parity.md) restores the sector.

**Test.** `StorageFaultTest.contactKeepsItsNameAndKeysAfterTheLossOfAnySector`.
