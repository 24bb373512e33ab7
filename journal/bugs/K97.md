# K97: the real-daemon test passed only with relaxed checks

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** It excused undelivered group messages, and the reuse of an address by a packet that is no message.
- **Cause:** [K3](K3.md), [K5](K5.md), [K7](K7.md) and [K55](K55.md).
- **Fix:** K7's exemption is gone, and [K98](K98.md) narrows those of K3 and K5. The reuse stays, and is counted: a handshake draws its index at random, so it can take one that its author has withdrawn, and K55 is open.
- **Cost:** None.
- **Test:** `tools/fault-test/test_checker.py`
