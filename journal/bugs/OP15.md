# OP15: A moved village's phones lack keys, and name another village

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** `zone_key_missing` in an adjoining zone, and "enrolled in Market" for a phone of Mill.

**Cause:** Both zone sets that decide on a key record came from the new position, and a phone's home came only from its code.

**Fix:** The builder gets each holder's previous positions, which also covers a courier's changed route. Section 13 of the file gives a moved holder its new home, sealed under its key.

**Cost:** About 27 bytes per moved holder. A phone of 0.3.0 gets the keys, but not the name.

**Test:** `ChangedRowTest.phonesOfAMovedVillageKeepItsNameAndGetItsNeighborsKeys`.
