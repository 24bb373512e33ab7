# K95: a disk error was accepted in any position fix

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** After a start on a full disk, the first fix could fail for any reason.
- **Cause:** The exemption for [K42](K42.md) was wider than that bug.
- **Fix:** Only a fix that starts a stay may fail, and that is counted. The three other changes stay: a revocation's 128 bytes are its key record, a revoked phone is promised only to learn of its revocation, and a gateway is documented as stationary.
- **Cost:** None.
- **Test:** `SimulatorTest`
