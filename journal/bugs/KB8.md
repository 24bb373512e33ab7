# KB8: RapidPro shows a repeated message twice

**Found by.** A review of the promises.

**Symptom.** After a kill of the bridge or a lost response, RapidPro has one message twice.

**Cause.** Courier's External API handler passes an empty external ID to `NewIncomingMsg` (26.3.101), so it cannot recognize a repeat.

**Fix.** None. The bridge cannot tell a lost request from a lost response, and not repeating would lose messages. Requiring `id` on `/send` would end [K31](K31.md) there, but would refuse every far end that has no IDs; both recipes give one.

**Cost.** None.

**Test.** `test_kill_before_the_response_repeats_the_same_id` in `tools/bridge-test` shows the repeat.
