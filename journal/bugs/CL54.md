# CL54: a gateway that stays off blocks the route to its zone (open)

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** Copies for that zone did not cross to the gateway of the adjoining zone, from which a worker walked there.
- **Cause:** Route costs come from the network file, in which every gateway is one hop from the absent one. So no other gateway is nearer.
- **Fix:** Not attempted. It needs a second table of costs, over the gateways that have a route, and a timeout that tells an outage from a restart ([CL48](CL48.md)).
- **Cost:** The operator must revoke such a gateway.
- **Test:** `GatewayHubTest.copiesForAGatewayThatNeverConnectsGoToTheGatewayBesideIt`, which is expected to fail.
