# CL60: a hub with a small cap and several peers pauses until midnight

- **Found by:** an independent test of the clients and connectors, by a model.
- **Symptom:** With a cap of 1 MB and three peers, the hub paused from 15:00 UTC at 52% of its cap, and two messages with a TTL of 4 h expired.
- **Cause:** The reserve for bytes in flight ([CL8](CL8.md)) comes off the end of the day, and each idle link is paced by the whole cap.
- **Fix:** None. Taking the reserve off each hour delivered all 10 messages, but cut the hour's share from 35 to 22 kB. The case of [CL24](CL24.md) then failed again, so it was undone.
  A smaller reserve would let the gateway exceed its cap.
- **Cost:** A hub needs a cap that is large against 160 kB for each peer.
- **Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: A connection has a window of a 256th of the cap, so its reserve is 24 kB at 1 MB, and comes off every hour evenly.
- **Test:** `DataBudgetTest.lastHourHasAShareDespiteTheReserveForSeveralPeers`.
