# CA19: an observer marks an isolated author's offers, and recognizes it in the next zone

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** After "held" answers in one zone, the author offered lighter shares than other authors in the next.

**Cause:** An unsent envelope is offered in every stay. Each "held" halved its weight, and the offer showed the weight. Padding had its own share, so the number of envelopes showed too.

**Fix:** For a peer without the zone key, "held" changes nothing, every entry has the share of padding, and every offer is padded. A later round still shows whether the author has anything to offer.

**Cost:** An isolated author sends a padded offer in each round of a `worker` link. A peer that holds the envelope gains no weight from it.

**Test:** `IsolatedAuthorTest`.
