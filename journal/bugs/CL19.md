# CL19: a gateway with gpsd strands its backlog after a pause

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** After 31 minutes without power, the copies that a gateway held never crossed its link.

**Cause:** The pause ended the stay and made them `private`. Without a fix, `local` copies were hidden too.

**Fix:** A gateway link sees both labels, with or without a fix ([CL14](CL14.md)), and a gateway without a fix claims its last zone. The special cases
that kept a gateway's copies `local` are deleted.

**Cost:** None.

**Test:** GatewayRoutingTest.copiesOfAnEarlierStayCrossAGatewayLink (deleted in 2257983c) and gatewayWhoseFixHasLapsedSendsWhatItHolds (deleted in 2257983c).
