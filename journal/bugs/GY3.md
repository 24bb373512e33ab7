# GY3: a demotion moves a copy in custody out of synced storage

- **Found by:** a lead of the tester of the connectors, a model, by reading.
- **Symptom:** A power loss after it lost the copy, and the demotion also cleared an acknowledgment.
- **Cause:** `CopyStore.demote` removes the durable record, and only buffered the cache copy.
- **Fix:** A gateway syncs the cache copy first, and keeps the flag.
- **Cost:** One sync for each demotion at a gateway.
- **Test:** `AcknowledgmentTest.countedCopyInCustodySurvivesAPowerLossAfterItsDemotion`
