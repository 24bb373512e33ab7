# CL54: a gateway that stays off blocks the route to its zone

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** Copies for that zone did not cross to the gateway of the adjoining zone, from which a worker walked there.
- **Cause:** Route costs come from the network file, in which every gateway is one hop from the absent one. So no other gateway is nearer.
- **Fix:** None. Two attempts added a second table of costs: after 12 h without news of a gateway, a link also carried what it would if that gateway were revoked.
  The first gave weight away on the bypass, and each round's offer drained the sender. When the gateway returned and the bypass was down, only 709 of 1,200 copies reached it.
  The second left the sender's weight unchanged on the bypass. It was reverted, because nothing then ended the retransmission to a full store ([CL64](CL64.md)).
- **Cost:** The operator must revoke such a gateway.
- **Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: Exits follow overland costs, in which the absent gateway is no shortcut. After 6 h without an answer its copies also go to the next nearest gateway, and a hub keeps its own for it.
- **Test:** `CustodyTest.copiesForAGatewayThatStaysOffAlsoGoToTheNextNearest`.
