# K96: three planted bugs passed every seed

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** A skipped directory sync after private travel, a missing deduplication table and a default weight of 0 went unnoticed. Later, so did a state that only a close saves.
- **Cause:** A later sync hides the first, and a second lookup the second. Since [K47](K47.md) a resident sees copies of either label, and a lost weight is replaced by a high one. So that bug now raises the forwarded count, and the check had only a lower bound.
- **Fix:** The three have directed tests, which `scripts/check-removed-rules` verifies. The `forwarding` check has an upper bound too. A first attempt, that a killed carrier needs no new fix, could never fail: the simulated carriers are stationary or have one zone.
- **Cost:** None.
- **Test:** `SharedStorageTest`, `MessageIdentityTest`, `LabelTest`; the planted bug `state-saved-only-by-close`
