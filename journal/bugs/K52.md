# K52: two offers of one phone share their entries

**Found by:** a review of the promises against the requirements; reproduced on daemons by an independent test of carrying, by a model.

**Symptom:** Two offers across a restart shared 50 of 50 entries.

**Cause:** An offer listed the first 4 bytes of each address, so that the receiver needed one lookup for each.

**Fix:** An entry is a salted value. Each offer has its own salt: one for the round would repeat entries when the round turns from a sample to the whole store.
Nothing is negotiated, so no peer can ask for prefixes. A peer of 0.3.0 reads the values as prefixes and wants them all. A new record tells how a peer's own offers are to be read.
A keyed permutation of the prefixes would have kept the lookups, but the peer could invert it.

The case's observer lacks the zone key, and since [K47](K47.md) gets only padding. It also passes with the zone key.

**Cost:** The receiver hashes its whole store for each offer, at most 128 times a round, which [nearly doubles](../cost-of-0.4.0.md#processing-time) a replay's CPU time. A peer of 0.3.0 gets copies that it already holds, each once on a link, and
5 s of payload in a round instead of 60 s. It sends no vaccine in answer to an offer.

**Since 0.5.0** a round has one salt and lists an address once, so the receiver [hashes its store once a round](../offer-matching.md).

**Test:** `SaltedOfferTest`, and the simulator's P4 check.
