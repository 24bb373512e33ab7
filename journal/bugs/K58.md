# K58: frame lengths show a store's size (open)

- **Found by:** the project's own fault tests and reviews.
- **Symptom:** An observer links a phone's encounters within a zone by its numbers of envelopes and channels.
- **Cause:** Frames between phones are not padded to a fixed volume.
- **Fix:** Not attempted.
- **Test:** None.
