# CL54: a gateway that stays off blocks the route to its zone

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** Copies for that zone did not cross to the gateway of the adjoining zone, from which a worker walked there.
- **Cause:** Route costs come from the network file, in which every gateway is one hop from the absent one. So no other gateway is nearer.
- **Fix:** After 12 h without news of a gateway, a link also carries what it would if that gateway were revoked. The old routes stay, since it may return.
  The first attempt gave weight away on the new route as on any other, and each round's offer drained the sender. When the gateway returned and the bypass was down, only 709 of 1,200 copies reached it.
  So a copy keeps its weight on a link that only one of the two tables selects, and offers on that link move none.
- **Cost:** The bypass uses the cap, and its offers repeat: a round sends up to 1 kB more for 300 copies, and 2 to 6 kB for 3,000. A restart or a new network file restarts the 12 h.
  Phones cannot know of the outage, so they still count the absent gateway's zone as one hop from any gateway. The operator should still revoke it.
- **Test:** `GatewayHubTest.copiesForAGatewayThatNeverConnectsGoToTheGatewayBesideIt`, and the four tests after it.
