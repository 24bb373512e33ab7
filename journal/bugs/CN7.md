# CN7: private travel erases a gateway's custody

- **Found by:** the tester of the connectors, a model.
- **Symptom:** A phone that was a gateway took 20 messages without a signal, and left its zone. None arrived.
- **Cause:** The erasure did not ask whether a copy was protected.
- **Fix:** A gateway erases all but the copies in its custody and the arrivals that await a visitor.
- **Cost:** A gateway's store is not empty after a move, and its cache files are not deleted at once. It has a courier's code, so its owner has agreed to be followed.
- **Test:** `AcknowledgmentTest.privateTravelErasesAllButTheCopiesInCustody`
