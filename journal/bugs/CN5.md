# CN5: an alarm waits behind the hub's backlog

- **Found by:** the tester of the connectors, a model.
- **Symptom:** Behind 1,000 messages on a link of 2,400 bytes a second, an alarm arrived last, after 101 s.
- **Cause:** The origin ordered only what it had not sent, and put up to 4 MB into a hub whose queues were first in, first out. Its window, its pauses, a full exit's quota and the batching under a cap held an alarm back too.
- **Fix:** Urgent copies travel in packets and frames of their own, which a hub queues separately, also across its restart. They pass the window, the pauses and the batching, and use the exit's reserve.
- **Cost:** A hub sees which packets are urgent. A hub of 0.5.0 does not offer the frame, and keeps one order. Ordinary copies that are already at the hub are not reordered by expiry.
- **Test:** `GatewayStallTest.urgentCopyOvertakesTheBacklogAtTheHub`, `urgentCopyPassesAFullExit`
- **Wrong guesses:** A smaller window would need no new frame, but two gateways that are never online together would then exchange one window for each meeting with the hub.
