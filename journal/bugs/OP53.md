# OP53: a new relay's first visitor gets only reports that the office cannot read

- **Found by:** an independent test of the release's fixes, by a model.
- **Symptom:** After 6 or 8 days without a visitor, the office got four envelopes, read none, and showed the relay as `silent`.
- **Cause:** A visitor takes four envelopes, and the handshake had no precedence. The probes of an unanswered holder ([K14](K14.md)) added envelopes that competed with it.
- **Fix:** A blind relay sends no probe and no static key, since it cannot receive the answer. That alone still lost the handshake in 4 of 11 cases of the test, so its handshakes now have control priority, and each visitor gets the latest first.
- **Cost:** Each envelope of a handshake goes to at most 13 visitors, not 25.
- **Test:** `OperatedNetworkTest.firstVisitorOfARelayCarriesTheLatestReportAndItsHandshake`
