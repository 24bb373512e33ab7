# CL32: a failed direct link hides the route through a hub for 2 h

- **Found by:** a lead of an independent test of the gateways, by a model.
- **Symptom:** For 2 h after a direct gateway link failed, its copies did not take the working route through a hub.
- **Cause:** Each hop aged a route by 2 h, so that the hourly pause of a capped link would not divert its traffic.
- **Fix:** A hop over an uncapped link ages it by 5 minutes. A gateway's cap applies to all its links, so a route through a hub never has a lower sum than the direct one.
- **Cost:** While a capped gateway pauses, an uncapped peer may also give its copies to an uncapped hub. A gateway whose link to the hub is capped still waits 2 h, since it cannot tell a failure from a pause:
  a gateway at its cap closes or drops each connection, and a shorter wait would divert its traffic over metered links in every hour.
- **Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: Gateways no longer learn routes. After a silence of 10 s a gateway probes its peer through every hub, with or without a cap.
- **Test:** `HubFailureTest.otherHubTakesOverFromOneThatFallsSilent`.
