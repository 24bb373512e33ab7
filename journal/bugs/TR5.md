# A relay kept its block log after privacy was switched off

- **Found by:** the tester of the carrying layer
- **Symptom:** 6.5 MB of blocks stayed for ever, and the relay stored 1,948 of 10,000 copies.
- **Cause:** Only a blind relay loads and expires the log. In the other direction, unreachable cache copies limited the new log.
- **Fix:** Any other node deletes those files when it loads. A relay that becomes blind erases its cache copies.
- **Cost:** Switching back does not bring them back.
- **Test:** `BlockLogTest.switchOfPrivacy…`
