# K98: every undelivered message of a former member was excused

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** So was a message that omitted a member whom its author had not yet listed.
- **Cause:** The check looked at the final membership, and not at what the author was told.
- **Fix:** A removed author's message must show as `refused`, and a restored leaver's as `cancelled` or `unconfirmed`. The second exemption is gone. The first run then failed: a member that was removed during its catch-up kept its messages `queued`.
- **Cost:** None.
- **Test:** `tools/fault-test/test_checker.py`
