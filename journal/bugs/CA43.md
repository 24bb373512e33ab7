# CA43: after a late date is corrected, an open relay link never repeats the dropped messages

**Found by:** an independent test of clients and connectors, by a model.

**Symptom:** A phone whose date was 5 days ahead linked with a relay that held its message. The date was corrected, and the message arrived only on a new link.

**Cause:** The phone dropped the envelope as expired, and a relay streams each block once on a link. [CA34](CA34.md) covers only a rejected signature.

**Fix:** The link ends when the phone's time is over 15 minutes before that at which a record arrived, and the host connects again, as in [CA3](CA3.md).
The rule reads only the clock: one that depended on a dropped envelope would tell the relay about a block's content. Smaller steps keep the link,
since time synchronization causes them, and a visit is expensive on a radio.

**Cost:** One more visit, and the relay sees the link end at the correction. A smaller step can still cost an envelope in its last 15 minutes.

**Test:** `BlockKeyTest.onlyALargeBackwardClockStepEndsARelayLink`.
