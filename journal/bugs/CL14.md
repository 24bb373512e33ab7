# CL14: a message written on a gateway never crosses its link

**Found by:** an independent test of the clients and connectors, by a model.

**Symptom:** A gateway's own message stayed `sent` and expired, although the gateway link was up. So did its receipts and handshakes.

**Cause:** A gateway link has the class `worker`, which sees no `private` copy. A node's own envelopes are `private`, and so is all that a gateway
held before its current stay.

**Fix:** `Disclosure.select` shows both labels on a gateway link. Showing only the node's own envelopes would have left the copies of an earlier stay
behind.

**Cost:** Another gateway, which holds the shared gateway key, sees what a resident sees of the store.

**Test:** GatewayRoutingTest.messageWrittenOnAGatewayCrossesItsLink (deleted in 2257983c) and copiesOfAnEarlierStayCrossAGatewayLink (deleted in 2257983c).
