# gateway-link-limits: gateway links end on a slow path, or replace each other at a large hub

**Found by:** leads of an independent test of the gateways and transports, by a model.

**Symptom:** A link without a cap timed out before one frame had crossed at 2,400 bit/s. A hub with over 32 peers replaced idle links, which dialed
again.

**Cause:** The timeout followed the nominal 1 Mbit/s, and was 13 s. Gateway links counted toward the 32 encounters.

**Fix:** A gateway link's timeout is at least 30 s, as the documents said. An established one counts among the 256 persistent links.

**Cost:** A dead connection is noticed 17 s later.

**Test:** GatewayRoutingTest.gatewayLinkOutlastsOneFrameAt2400BitsPerSecond (deleted in 2257983c) and hubKeepsMoreGatewayLinksThanOtherEncounters (deleted in 2257983c).
