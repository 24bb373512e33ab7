# CL48: a restarted hub returns its backlog to the other gateways

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** While one gateway was off, a hub restarted and spent another's allowance on 3,000 copies for the absent one.
- **Cause:** The gateways gave the hub the route that they had learned from it, and it had no other.
- **Fix:** Each route names its next hop, and a gateway ignores those that name itself. The name is the holder's number and the zone, which survive a restart. The zone alone would break a chain of gateways in one zone.
- **Cost:** 4 bytes for each route in each round.
- **Test:** GatewayHubTest.restartedHubKeepsItsBacklogUntilTheDestinationReturns (deleted in 2257983c), copiesCrossSeveralGatewaysOfOneZone (deleted in 2257983c)
