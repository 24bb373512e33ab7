# Phones with one installed file used different keys

- **Found by:** the tester of revocations and updates
- **Symptom:** Two contacts side by side exchanged nothing, without a warning, if one ran 0.5.0 or had another missed file.
- **Cause:** The fix of [OP12](OP12.md) made the keys depend on the missed file, on which phones do not agree.
- **Fix:** That fix is undone. It cut off valid phones in every village, and could itself readmit a stolen one ([TN1](TN1.md)), whereas OP12 readmits the revoked devices until the merge, which `network health` asks for.
- **Cost:** OP12 is open again.
- **Test:** `KeyRotationTest.phonesWithOneInstalledFileExchangeMessagesThoughOnlyOneHasAMissedRotation`
- **Rejected:** Accepting the keys of both files. A phone proves only a shared key, and the revoked device has the same one as a valid phone without the missed file, so a rule admits both or neither.
