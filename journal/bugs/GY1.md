# GY1: a full exit blocks the messages for its own inbox

- **Found by:** a lead of the tester of the clients, a model, by reading.
- **Symptom:** They need no space in the cache, and waited until phones had visited.
- **Cause:** One refusal paused all copies for that exit, and the next attempt took the same refused packet.
- **Fix:** Only refused copies wait. `SendWindow` limits them, and separately all packets toward a full hub.
- **Cost:** Each copy for a full exit crosses once in vain.
- **Test:** `GatewayStallTest.messageForTheInboxOfAFullExitPassesTheRefusedCopies`
