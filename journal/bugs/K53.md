# K53: a peer with the zone key sees a phone's home and trip zones (open)

**Found by:** a review of the threat model against the requirements, by a model.

**Symptom:** A query named the zones in which the phone receives, and its values can be tested against known envelopes.
On a map of one district, the zones alone let `marker_tracing` reach [0.96 against 0.60](../privacy-attacks.md#lengths-and-the-map-of-one-district) outside a code's zones.

**Cause:** The holder must find a recipient's envelopes without listing its store. The zones saved it from hashing all of it.

**Fix:** Offers now make the holder hash its whole store in any case, so a query names no zone. The figure is then 0.87.

**Still open:** A known envelope that matches names its zone, and the claim's heading can point to a traveller's home.
Announcements avoid the first, and private travel uses them, but they list only this zone's envelopes ([the measurements](../phone-round.md)).
A trial build with announcements on every link passed the test. Delivery fell from 83.6% to 82.9%, and between villages from 66.3% to 65.1%, but a phone's BLE time rose from 5.8 to 14.1 minutes a day
(three days of `highlands` 0.03, the app's hardware, one run each).

**Cost:** A full query has one false match in 65,000 copies for any zone.

**Test:** `SaltedOfferTest.queryFindsEveryCopyOfALargeStoreForAnyZone`. `OpenLeakTest.queryHidesTheHomeZoneFromAResidentThatKnowsAnEnvelope` is expected to fail.
