# CN14: a dead exit is never bypassed

- **Found by:** the tester of the connectors, a model.
- **Symptom:** After 7 h the next nearest gateway had nothing, because the dead exit's earlier packets had arrived after the origin's copies left.
- **Cause:** Any packet ended the silence, and only a new packet of copies started it again. The origin's restart also began the 6 h anew.
- **Fix:** A packet restarts the silence while an outcome is missing. The ledger stores its length in steps of 10 minutes.
- **Cost:** One write of the ledger every 10 minutes during a peer's first 6 h of silence.
- **Test:** `GatewayStallTest.deadExitIsBypassedThoughItsEarlierPacketsArriveLate`, `deadExitIsBypassedThoughTheOriginRestartsEveryTwoHours`
