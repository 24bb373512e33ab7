# GR63: a delayed offer is dropped after a declined report

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Carol declined a report about Bob's phone. A later introduction of his new phone took four days, and was ignored, so the stolen phone got her messages.

**Cause.** A renewed notice was ignored if any of its replaced keys had been declined.

**Fix.** A decline also records the offered key, and only a renewed offer of that key is ignored. [GR68](GR68.md) covers a second report without an offer.

**Cost.** One record for each declined offer.

**Test.** `StolenDeviceTest.delayedOfferAfterADeclinedReportHoldsTheDevice`, `delayed_offer_after_decline_is_dropped.py`.
