# CN12: a returning gateway discards a new gateway's packets

- **Found by:** the tester of the connectors, a model.
- **Symptom:** Copies from a gateway that was enrolled during the outage arrived only after the next probe, up to 6 h later.
- **Cause:** The hub alternates packets with the parts of the network file, and the gateway confirmed and discarded those of senders that it did not know yet.
- **Fix:** It keeps them in memory until the file is installed. A packet from a peer that was silent for 10 minutes also restarts the probes' backoff, which covers a recipient of 0.5.0.
- **Cost:** Up to 2 MB of memory for each hub during a download.
- **Test:** `GatewayStallTest.returningGatewayGetsThePacketsOfOneThatWasEnrolledMeanwhile`
- **Wrong guesses:** Probing at once on the peer's return sent a day's backlog twice (273 kB for 108): the reply came before the other hub's first packet. Restarting the timer in every case then delayed a probe that was already due.
