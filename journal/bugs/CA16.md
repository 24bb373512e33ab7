# CA16: a peer that stores no copies destroys their weight

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** After two encounters with a phone whose date was wrong, a carrier no longer forwarded a message.

**Cause:** An offer has no expiry, so the peer wanted the copy, and then dropped it silently. The giver halved the weight in every round.

**Fix:** The receiver lists what it has not stored, whatever the reason. The giver takes back what it gave, and does not send that copy again for up
to 32 rounds or [an hour](CL34.md). Only residents and gateways get the list, because it depends on the store and the clock.
That alone raised the radio airtime of `DeliveryRegressionTest` from 466 to 698 s a day. Its small stores often have no cache at all, claimed an admission value of 0,
and declined about 85% of the copies; the lost weight had hidden that. A node without space for one copy now claims the value 1, and the airtime is 451 s.

**Cost:** 8 bytes for each declined copy. A peer of 0.3.0 still takes the weight.

**Test:** `DeclinedCopyTest`.
