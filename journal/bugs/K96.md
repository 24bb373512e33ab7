# K96: three planted bugs passed every seed

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** A skipped directory sync after private travel, a missing deduplication table and a default weight of 0 went unnoticed. Later, so did a state that only a close saves.
- **Cause:** A later sync hides the first, and a second lookup the second. Since [K47](K47.md) a resident sees copies of either label, so a lost state costs only the stay, which the check renewed with a fix before it counted.
- **Fix:** The three have directed tests, which `scripts/check-removed-rules` verifies. The `forwarding` check also requires that a killed carrier needs a new fix only if a closed one does.
- **Cost:** None.
- **Test:** `SharedStorageTest`, `MessageIdentityTest`, `LabelTest`; the planted bug `state-saved-only-by-close`
