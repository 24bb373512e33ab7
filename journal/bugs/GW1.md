# GW1: an exit that loses a part of its cache does not get those copies again (fixed)

- **Found by:** the fault simulator, for the loss of the whole cache; the rest by reasoning.
- **Symptom:** The origin still held a copy that the exit had acknowledged and then lost. It crossed only as its author's resend.
- **Cause:** A gateway voided its acknowledgments only if it started with no arrival at all, because it could not tell a lost copy from an evicted or delivered one.
- **Fix:** The cache lists its synced files, and each acknowledgment states the cache's position, which the origin compares at the exit's next start; see [the hubs](../gateway-hubs.md#losses-at-an-exit).
  An origin stores that position once a minute, and before it saves its copies' acknowledgment flags. Until 0.6.0 the flags could be saved first, so that after a kill an exit's image from the last minute passed as current (KB13).
- **Test:** `CacheLossTest`, `AcknowledgmentTest.exitFromAnOldImageGetsTheCopiesWhoseAcknowledgmentsTheOriginSavedLast`.
