# K56: a peer recognizes a phone without a fix by its drained airtime limit

**Found by:** a review of the fault simulator's journal, by a model.

**Symptom:** The limit resets with each stay, and a phone without a fix starts none. Its short lists and late rounds showed in any zone.

**Cause:** The throttle applied to `worker` links, which are all that such a phone has.

**Fix:** The lengths of a `worker` link's lists ignore the throttle, and a phone without a fix does not pause its rounds.

**Cost:** The owner's airtime limit does not stop such a phone's rounds. They are short, since they carry no copies of others.

**Test:** `DisclosureTest.drainedLimitDelaysNoRoundOfAPhoneWithoutAFix`, and `EXHAUSTED_LIMITS` in `WorkerLinkInvariantTest`.
