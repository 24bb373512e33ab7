# After a merge, relays kept the other copy's key generation

- **Found by:** the tester of the operator's tools
- **Symptom:** A relay with generation 2 of the lost directory refused every phone with generation 1 of the merged file, without a warning.
- **Cause:** A node sorted its generations by number alone, and the merge saw no need to rotate.
- **Fix:** A kept generation with a higher number counts as replaced unless it also starts later than the file's last. That repairs such a relay at its upgrade. For relays of 0.5.0, the merge also rotates, with the default overlap, if the other file has a higher number.
- **Cost:** That rotation.
- **Test:** `KeyRotationTest.relayGivesUpAHigherGeneration…`
