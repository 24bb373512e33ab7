# K51: two direct offers of one round share entries

**Found by.** the fault simulator (seeds 2058670 and 7315263), and a diagnosis by a model.

**Symptom.** A second offer on one link repeated entries of the first, which random padding never does.

**Cause.** A reset within the round replaced the pending handshakes. The sender compared objects and not addresses, so it offered their addresses again under the same salt.

**Fix.** An address is offered once in a round, and a new handshake takes over its entry number.

**Cost.** None.

**Test.** `DirectExchangeTest.resetWithinARoundRepeatsNoOfferEntry`.
