# RP1: the replay logged deliveries after their encounter

- **Found by:** an independent test of the replay, by a model.
- **Symptom:** With skewed clocks, a delivery lay up to 90 s after the encounter, and the check accepted one up to twice the skew after its expiry.
- **Cause:** The simulated app waited for each message's creation time, although `receive` holds only messages that are over 15 minutes ahead. The check ignored P3's margin.
- **Fix:** The app waits only for a held message. The check excuses only the skew beyond the margin, which is none for `--hardware android`.
- **Cost:** None.
- **Test:** `ReplayOptionsTest.skewedClocksMoveNoDeliveryOutOfItsEncounter`, `ResultCollectorTest.clockSkewExcusesOnlyWhatExceedsTheExpiryMargin`
