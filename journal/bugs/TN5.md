# After a merge, a relay with 0.5.0 refused every phone for 14 days

- **Found by:** the tester of revocations and updates
- **Symptom:** As [AD7](AD7.md), with a relay that had not been upgraded.
- **Cause:** The merge repaired such relays by a rotation with the default overlap, during which phones sign with the lower generation.
- **Fix:** If the other file's current generation has the higher number, the merge switches keys at once.
- **Cost:** That merge has no overlap, also if every relay is upgraded: a phone must get it before it exchanges messages with one that has it.
- **Test:** `DirectoryRestoreTest.mergeSwitchesKeysAtOnceIfRelaysMayUseAHigherGeneration`
