# CA41: three planted leaks were not caught

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** `scripts/check-planted-leaks` failed.
- **Cause:** One entry named a deleted test, one an outdated length, and one was planted in a branch that the test does not reach.
- **Fix:** The entries are corrected, and the direct summary has one.
- **Cost:** None.
- **Test:** The script itself.
