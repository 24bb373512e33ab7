# CN3: a full exit that was killed evicts acknowledged copies

- **Found by:** the tester of the connectors, a model.
- **Symptom:** After the kill it took 1,880 further copies, and evicted 840 of the 1,877 that it had acknowledged.
- **Cause:** The envelopes were synced before the acknowledgment, and their flags and weights only every 4 minutes. Without them an arrival loaded as an unprotected private copy, and an alarm as an ordinary one.
- **Fix:** A gateway loads a message without saved state with the weight 1, and protects private cache copies for its own exit like arrivals. A new urgent copy makes it save and sync the state at once.
- **Cost:** After a crash, up to 4 minutes of phones' copies are protected too, until visitors have taken them. One sync for each batch with an urgent copy.
- **Test:** `AcknowledgmentTest.fullExitEvictsNoArrivalAfterACrash`, `urgentCopyKeepsItsMarkAcrossPowerLossesAtBothGateways`
- **Wrong guesses:** The first plan synced the state before every acknowledgment. That doubles the syncs, also forces the ledger to disk each time ([GW1](GW1.md)), and does not cover a state file that is lost.
