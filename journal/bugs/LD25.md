# LD25: a held message became `delivered` after a restart

- **Found by:** an independent test of contacts and restores, by a model.
- **Symptom:** A message from a clock that was ahead was `delivered` while its recipient still held it back.
- **Cause:** At a start, each unexpired entry without a pending receipt counted as acknowledged, and the next padding repeated that. The fix of [LD6](LD6.md) missed this path.
- **Fix:** A held entry is skipped.
- **Cost:** None.
- **Test:** `HeldMessageTest.restartAcknowledgesNoHeldMessage`
