# CL61: redials of a gateway that is off use up a small cap

- **Found by:** an independent test of the clients and connectors, by a model.
- **Symptom:** With a cap of 1 MB, the link to a working hub paused for 26 minutes of each hour, and 0 of 6 messages with a TTL of 20 minutes arrived.
- **Cause:** About 85 attempts an hour took 43 kB, against a share of 35 kB.
- **Fix:** The longest backoff grows with the peer count over the cap. It still restarts each hour, for a capped hub's release.
- **Cost:** Below 3.5 MB for each peer, a returning peer is found later: within 7 minutes at 1 MB and two peers.
  The restarts still take about 5 kB an hour for each such peer. The case's first hour, which also connects the contacts, still pauses, so 5 of its 6 messages arrive.
- **Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: The delay is a quarter of the outage, up to a limit that follows the cap, and no longer restarts each hour.
- **Test:** `HubDialerTest.attemptsStayWithinAPeersPartOfASmallCap`.
