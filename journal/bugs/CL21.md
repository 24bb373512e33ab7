# CL21: a wildcard listener answers from an address that the dialer ignores

**Found by:** an independent test of the gateways and transports, by a model.

**Symptom:** A node that dialed the second address of a host on `0.0.0.0` never met it.

**Cause:** The reply had the route's source address, and the dialer's connected socket dropped it.

**Fix:** A listed peer's socket connects only once the dialed address has answered. Until then it takes the dialed port of any address; the link
authenticates each frame. Java cannot set a reply's source address.

**Cost:** ICMP no longer ends an unanswered dial, which repeats its handshake until the timeout. A stateful firewall at the dialer still drops such
replies.

**Test:** `StaticPeerTest.wildcardListenerMayAnswerFromAnotherAddress`.
