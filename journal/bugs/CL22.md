# CL22: a peer's host name stops the daemon out of range

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** `run --peer relay.local:47481` exited with 2 without a network. So did `--gpsd`.

**Cause:** The options were resolved once, while they were parsed.

**Fix:** `--peer` and `--gpsd` resolve names in the background and repeatedly, with the code that `--gateway-peer` had.

**Cost:** A mistyped name is a warning in the log, not an error at the start.

**Test:** `StaticPeerTest.peerIsDialedByItsHostName` and `GatewayTest.daemonStartsWhileNoNameResolves`.
