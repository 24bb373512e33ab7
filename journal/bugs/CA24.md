# CA24: a tenth of the messages from a 0.4.0 hub never pass a 0.3.0 gateway

**Found by:** an independent test of carriers, relays, gateways and privacy, by a model.

**Symptom:** On a link that stayed up, 18 of 200 messages expired at the hub.

**Cause:** A regression of [K52](K52.md). Release 0.3.0 deletes a copy whose count of 1 it adjusts to 0, and relies on the next offer. It wants every salted entry, so it was sent each copy only once on a link.

**Fix:** A gateway of 0.3.0 is offered address prefixes ([CA25](CA25.md)), so its answers count. A phone of 0.3.0 gets a copy again after a count of 1.
A copy that such a phone has declined or evicted still waits for the next link.

**Cost:** A phone of 0.3.0 that stays in range gets those copies once or twice more.

**Test:** UnsaltedPeerTest (deleted in 25116da9).
