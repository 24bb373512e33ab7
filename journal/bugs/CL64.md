# CL64: the bypass of an absent gateway retransmits evicted copies forever

- **Found by:** an independent test of the gateways, by a model.
- **Symptom:** A hub held 6,000 copies for a gateway that was off, and the next nearest gateway had room for about 3,250. After 12 h their link carried 40 MB in each half hour, in place of 0.37 MB.
- **Cause:** A regression of the second attempt at [CL54](CL54.md), in which a sent copy kept its weight. The receiver stored each copy, evicted another, and requested that one in the next round.
- **Fix:** That attempt is reverted.
- **Cost:** CL54 is open.
- **Test:** GatewayHubTest.fullGatewayBesideAnAbsentOneGetsNoEndlessRetransmissions (deleted in 2257983c)
