# CL24: first rounds take a small cap's whole allowance

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** With a cap of 1 MB and three peers, no message crossed in 72 h.

**Cause:** Each hour, three new connections spent the share on padding before any copy. Smaller rounds ([CL16](CL16.md)) were not enough: over a round
trip of 600 ms they still took 8 kB each with probes and headers, and the reserve for three windows had cut the hour's share to 23 kB.

**Fix:** A new connection gets 12 kB whatever the allowance, which later hours pay for. The reserve for further connections lowers only the day's
total. A gateway link probes at its slowest rate, since TCP loses no frame.

**Cost:** A pause may last for more than one hour.

**Fixed in 0.5.0** by [the hubs](../gateway-hubs.md), which replace the above: A connection has no rounds and no padding, so it needs no grant.

**Test:** `GatewayTransportTest.backlogCrossesWithinTheHourlySharesOfACap`.
