# GR36: an offer accepted after the removal of its duplicate never connects

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The contact stayed `connecting` without a problem, and the duplicate could not be unblocked.

**Cause.** `mergeContactsOf` sees no removed contact, so `acceptReferral` starts the introduction's handshake, which the device ignores.

**Fix.** An offered device that this node has ever known, also as blocked or replaced, gets the pair handshake.

**Cost.** None.

**Test.** offerAcceptedAfterTheRemovalOfItsDuplicateConnects (since 10dff41d: `ContactIdentityTest.blockedDeviceIsOfferedAgainAfterItsUnblock`).
