# CN13: a drop at a full hub stalls the returning gateway

- **Found by:** the tester of the connectors, a model.
- **Symptom:** After an outage of 55 s nothing crossed for 146 s, not even an alarm. The limit was 6 h.
- **Cause:** The dropped packet filled the window until a probe was answered, the hub dropped the probes too, and nothing told the origin that the peer was back.
- **Fix:** The hub sends "resume" once that recipient is connected and has emptied its queue. The origin then ends its pause and probes. Urgent copies wait for neither.
- **Cost:** The hub remembers which senders it has refused. With a hub of 0.5.0, ordinary copies still wait for the next probe, or for a packet from the peer.
- **Test:** `GatewayStallTest.gatewayThatReturnsToAHubWithAFullDiskGetsItsCopiesAtOnce`
