# CA26: the pause at the daily limit identifies a phone with a lowered limit

**Found by:** an independent test of carriers, relays, gateways and privacy, by a model.

**Symptom:** After 1.1 MB on a `worker` link, only the phone with a Wi-Fi limit of 1 s started no further round, in every zone.

**Cause:** The pause of [CA14](CA14.md) used the owner's limit. A new stay resets the level, but not the limit.

**Fix:** The stay's airtime, which only `worker` links use, is measured against the default limits.

**Cost:** A lowered airtime limit does not pause `worker` links. Their bytes count toward it, so `resident` links pause sooner.

**Test:** `DisclosureTest.workerLinkPausesAtTheDefaultLimitAndNotAtTheOwners`.
