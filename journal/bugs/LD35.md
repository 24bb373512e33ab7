# LD35: a handshake under a date 1 to 2 days ahead stalls after the correction

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** An invitation was accepted under a date 24 or 46 hours ahead, which was corrected 10 minutes later. Through carriers, the first message took 12 to 18 or 36 to 42 hours. Leads of 12 and 240 hours had no effect.
- **Cause:** By reading, the handshake is sealed in a future epoch, and `Channel.resetTimers` reschedules only one that is due over 3 days ahead. Receipts and zone updates follow the same rule.
- **Fix:** In 0.5.0, a correction of the clock makes every pending handshake due at once.
- **Cost:** One further envelope for each pending handshake at a correction.
- **Test:** `CorrectedHandshakeDateTest.messageArrivesAfterALeadOf46Hours`; `acceptance_under_wrong_date_stalls.py`.
