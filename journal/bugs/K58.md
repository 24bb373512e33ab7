# K58: frame lengths show a store's size (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** An observer links a phone's encounters within a zone by its numbers of envelopes and channels.
- **Cause:** Frames between phones are not padded to a fixed volume.
- **Fix:** None was adopted. A trial build padded each side's first round to a multiple of 2 s of the link's bytes, and passed the test. Delivery stayed (83.6% and 83.5%), but a phone's BLE time rose
  from 5.8 to 13.8 minutes a day (three days of `highlands` 0.03, the app's hardware, one run each). The short frames before the padding, and later rounds, would still show the volume.
- **Test:** `OpenLeakTest.frameLengthsHideTheSizeOfAStore`, which is expected to fail.
