# CA25: a 0.4.0 hub sends a 0.3.0 gateway its whole backlog on each connection

**Found by:** an independent test of carriers, relays, gateways and privacy, by a model.

**Symptom:** Each reconnection cost 631 kB instead of about 40 kB, and the second one paused the gateway.

**Cause:** A regression of [K52](K52.md). Release 0.3.0 wants every salted entry, and the record of sent copies lasts for one link.

**Fix:** An authenticated gateway that states no offer mode is offered address prefixes, as 0.3.0 did. Gateways of 0.4.0 keep salted offers.

**Cost:** P4 does not cover offers to such a gateway. It knows its peer from the authentication, and could ask for every offered envelope.

**Test:** UnsaltedPeerTest.gatewayIsOfferedAddressPrefixes (deleted in 25116da9).
