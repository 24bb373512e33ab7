# CK7: a late date at the recipient uses up a message's envelope

**Found by.** the simulator, seed 2000000000397

**Symptom.** A message that reached a phone while its date was some days ahead did not arrive after the correction, although carriers still had it. It waited for its re-send, or expired.

**Cause.** The message seemed expired, and its address was retired.

**Fix.** A message that has expired only by an unconfirmed date is deferred, so its address stays outstanding.

**Cost.** After a power-off, an envelope whose message has really expired is opened again until the envelope expires.

**Test.** `WithdrawnDateTest.envelopeThatSeemedExpiredUnderALateDateOpensAfterTheCorrection`
