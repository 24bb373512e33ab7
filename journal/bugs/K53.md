# K53: a peer with the zone key sees a phone's home and trip zones (open)

**Found by:** a review of the threat model against the requirements, by a model.

**Symptom:** A query names the zones in which the phone receives, and its values can be tested against known envelopes.

**Cause:** The holder must find a recipient's envelopes without listing its store.

**Fix:** None was adopted. Omitting the zones would make the holder hash its whole store, and would not hide them: the envelopes that match name their zone.
Announcements avoid both, and private travel uses them, but they list only this zone's envelopes ([the measurements](../phone-round.md)).
A trial build with announcements on every link passed the test. Delivery fell from 83.6% to 82.9%, and between villages from 66.3% to 65.1%, but a phone's BLE time rose from 5.8 to 14.1 minutes a day
(three days of `highlands` 0.03, the app's hardware, one run each). The claim's heading can still point to a traveller's home.

**Cost:** None.

**Test:** `OpenLeakTest.queryHidesTheHomeZoneFromAResident`, which is expected to fail.
