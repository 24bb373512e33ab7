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

## Measured on LoRa

Two days of `highlands` 0.02 (800 phones), seed 21, `--links lora-default`, one run each. A change that should not affect delivery moved it by 0.2 points ([CA20](CA20.md)). The app is not affected, because BLE is a fast link and has no requests.

| Requests | Within 24 h | By the end | Between villages | Radio time per phone and day | Leak |
|---|---|---|---|---|---|
| Twice a day, as now | 62.59% | 82.39% | 67.34% | 12.23 min | Two pages confirm the block |
| [Once in a stay](../harnesses/one_block_request.patch) | 62.59% | 82.39% | 67.34% | 12.23 min | One page, with 1 false match in 42 |
| Only decoys: `tryTakeRequest` returns false | 62.17% | 81.80% | 65.72% | 12.22 min | None |

Neither was adopted.

- One request in a stay gave the same `deliveries.csv`, so this replay does not exercise the second request. But it leaves most of the leak, and gives up the recovery from a broken link.
- Decoys alone close the leak, and cost 0.6 points. A phone that meets only its relay could then get just the few blocks of the stream. The replay shows no such group: of 771 recipients, one lost over 20 points and one gained as much.
  The trial still spent the airtime of two blocks on each page, and the scenario has some Wi-Fi encounters. The next trial should remove the requests, give their airtime to the stream, and use a scenario with isolated households.
