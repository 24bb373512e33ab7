# CL23: a capped gateway's pauses drain the weights of the hub's backlog

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** 13% of a backlog never crossed, even after the cap was lifted.

**Cause:** The hub halved the weight of each copy that it sent, and the capped side closed the connection with most of them unread, every hour.

**Fix:** The gateway now reads and stores all that is in flight at a pause ([CL8](CL8.md)). All 1,200 cross in 14 connections.

**Cost:** None. A connection that breaks is [another bug](broken-links.md).

**Test:** GatewayTransportTest.bytesInFlightAtAPauseAreCounted (deleted in 2257983c).
