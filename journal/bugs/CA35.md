# CA35: a peer that stores nothing takes the only offer of an author without a fix

**Found by:** an independent test of variants of earlier bugs, by a model, by reading.

**Symptom:** An isolated author without a fix met a phone with a full disk, and then a traveller. Neither held the envelope. Without the first encounter, the traveller did.

**Cause:** Without a fix, each envelope is offered until it has left once ([K47](K47.md)), and a `worker` link has no list of declined copies ([CA16](CA16.md)).

**Fix:** None. Each of these was rejected by argument, and none was built:

- The author offers a declined envelope again. It cannot verify the list, so a peer with any code would decline every copy, and recognize the author by that address in each zone.
- The bystander answers "held" if it cannot store. That shows its store to a peer without the zone key, and misses a wrong date, since an offer has no expiry.
- The author seals a new envelope for each peer. Their destination and length would still link it, and a peer could use up its addresses.

**Cost:** The message waits for its re-send, a fix, or an encounter with its recipient.

**Test:** `DeclinedCopyTest.authorWithoutAFixOffersADeclinedEnvelopeToTheNextPeer`, an expected failure.
