# A missed key rotation was never returned

- **Found by:** a reading of the code for [AD1](AD1.md)
- **Symptom:** After `--rotate-key` and a restore, phones went back to the old keys, while a relay that had the rotation switched and refused them all. Nothing asked for a merge, and the phones of a removed village kept working.
- **Cause:** A rotation by itself revoked no number, so phones discarded its file.
- **Fix:** Section 6 lists a derived number for each rotation.
- **Cost:** 5 bytes for each rotation. Such a number equals one of 600 holders' with a probability of 3 in 10 million. It is then left out, and later holders avoid the listed numbers.
- **Test:** `MissedRevocationTest.missedRotationReturns`
