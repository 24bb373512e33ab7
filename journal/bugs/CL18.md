# CL18: a hub never forwards between the gateways that dial it

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** Messages between two gateways behind NAT expired, although both were connected to the hub.

**Cause:** Route costs join every pair of gateways, so the hub was no nearer to the destination than the sender, and was offered nothing.

**Fix:** Gateways tell each other which zones they reach, with each route's age (`GatewayRoutes`). A copy goes to a peer if that peer, or a gateway
behind it, is nearer. Offering it to every peer that is no farther was rejected: a hub would flood all its metered links while one gateway is off.

**Cost:** 4 bytes for each gateway in each round. The hub and the sending gateway both need this release. A direct link that fails is bypassed after 2
h.

**Test:** GatewayHubTest (deleted in 2257983c).
