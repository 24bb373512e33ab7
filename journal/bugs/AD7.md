# After a merge, relays kept the other copy's key generation

- **Found by:** the tester of the operator's tools
- **Symptom:** A relay with generation 2 of the lost directory refused every phone with generation 1 of the merged file, without a warning.
- **Cause:** A node sorted its generations by number alone, and the merge saw no need to rotate.
- **Fix:** A kept generation counts as replaced if the file has one with a lower number and a later start. That repairs such a relay at its upgrade. For relays of 0.5.0, the merge also rotates, with the default overlap, if the other file has a higher number.
- **Failed attempt:** Comparing only with the file's last generation. It failed as soon as the merge added a pending one above both.
- **Cost:** That rotation.
- **Test:** `KeyRotationTest.relayGivesUpAHigherGeneration…`
- **Later:** That rotation has no overlap ([TN5](TN5.md)).
