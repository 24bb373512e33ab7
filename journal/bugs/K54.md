# K54: a repeated page shows which block a phone needs (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** On a slow link, a relay that repeats a page learns which block a phone needs, and knows its uploader.
- **Cause:** See "What still leaks" in the [threat model](../../docs/threat-model.md).
- **Fix:** None was adopted. A trial build requested each address once in a stay, and passed the test. Delivery stayed (79.1% and 79.3%; three days of `highlands` 0.03, the scenario's hardware, one run each).
  But a link that breaks between the request and the block then leaves a message at the relay, and an isolated phone has no other source.
  A second trial let only isolated phones request again. It passed the test too, but a phone that had met one resident, which lacked the message, did not get it after a broken link.
  A relay can fake that break, so no rule on the phone separates the two cases.
  Decoys that repeat like real requests were rejected: they would let a relay recognize every phone on its next visit. Either way, one request already raises the odds of a block about 40-fold.
- **Test:** `OpenLeakTest.repeatedPageHidesTheBlockThatAPhoneNeeds`, which is expected to fail. `LongRelayLinkTest.phoneRequestsABlockAgainAfterItsRadioLinkHasBroken` fails with the second trial.
