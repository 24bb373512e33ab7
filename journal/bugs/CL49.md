# CL49: a hub copies its transit traffic to a gateway in its own zone

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** That gateway spent its cap in every hour on copies for other zones, and its own zone's messages waited.
- **Cause:** Only a link between two zones was limited to the copies on its route.
- **Fix:** A gateway in the same zone gets the copies for gateways behind it, and those that no other zone's gateway is nearer to. Release 0.3.0 states no routes, so such a peer is assumed to reach every gateway.
- **Cost:** Two gateways of one zone still share that zone's own traffic: neither knows whether the other meets phones.
- **Test:** GatewayHubTest.gatewayInTheHubsZoneGetsOnlyWhatLeavesTheGatewaysThere (deleted in 2257983c), hubWithoutRoutesInTheSameZoneIsAssumedToReachEveryGateway (deleted in 25116da9)
