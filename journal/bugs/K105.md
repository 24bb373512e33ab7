# K105: with one code, a phone's own envelopes show to which zones it writes (open)

**Found by:** the replay's attacks, once they had features for lengths.

**Symptom:** With `one_phone`, `sender_recipient` for senders outside the code's zones is 0.145 against 0.034 without records, where the limit is 3 times
(`highlands` 0.05, one district, cross-validated, 241 trials). On two districts it is 0.030 against 0.023, within the limit.

**Cause:** An author offers its new envelopes with a weight that no carried copy has. In a zone whose key they hold, relays count each phone's envelopes by destination zone and size.
A conversation goes both ways, so the sender's contact is one of the few phones that write to the sender's zone. [The measurements](../privacy-attacks.md#lengths-and-the-map-of-one-district) separate the zone from the size.

**Fix:** None. Without the restoring of an author's weight the figure stays. The same section has two untried designs.

**Cost:** None.

**Test:** `AuthorLeakTest.heaviestShareHidesTheZoneToWhichAPhoneWrites` is expected to fail. The [threat model's command](../../docs/threat-model.md#repeating-the-measurements) measures the effect.
