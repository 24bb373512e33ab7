# A missed file undid the revocation in the installed file

- **Found by:** the tester of revocations and updates
- **Symptom:** A stolen phone that the installed file revokes was `enrolled`, and the worker with the new code was `revoked`.
- **Cause:** The fix of [OP12](OP12.md) took the keys of a missed file that seemed to continue the installed one. Both copies had replaced one pending generation by the same number and start, for different holders.
- **Fix:** That fix is undone, because of [TN2](TN2.md). Keys come from the installed file alone.
- **Cost:** OP12 is open again.
- **Test:** `KeyRotationTest.missedFileDoesNotUndoARevocationOfTheInstalledFile`
