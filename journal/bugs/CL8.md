# CL8: bytes in flight at each pause exceed a gateway's cap

**Found by:** an independent test of the clients and connectors, by a model.

**Symptom:** A gateway with a cap of 2 MB transferred 2.09 MB of payload, and reported 1.86 MB.

**Cause:** Each of the 24 pauses closed the connection with up to a window unread and uncounted.

**Fix:** At a pause the gateway stops sending, and receives, uses and counts what arrives until the peer closes. The day's reserve is one window for
each concurrent connection, up to half of the cap.

**Cost:** Under a cap of a few megabytes, one window can use the shares of several hours.

**Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: At a pause both ends finish the connection, so nothing in flight is discarded or uncounted.

**Test:** `GatewayTransportTest.backlogCrossesWithinTheHourlySharesOfACap`.
