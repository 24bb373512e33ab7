# CN14: a dead exit is never bypassed

- **Found by:** the tester of the connectors, a model.
- **Symptom:** After 7 h the next nearest gateway had nothing, because the dead exit's earlier packets had arrived after the origin's copies left.
- **Cause:** Any packet ended the silence, and only a new packet of copies started it again.
- **Fix:** A packet restarts the silence while an outcome is missing.
- **Cost:** None.
- **Test:** `GatewayStallTest.deadExitIsBypassedThoughItsEarlierPacketsArriveLate`
