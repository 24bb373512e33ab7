# LD32: an expired loss query or answer is not repeated

**Found by.** An independent test of weeks of use, by a model.

**Symptom.** One side was off for four days after a restore. The lost messages stayed `delivered`, and could not be resent.

**Cause.** Only reports and introductions were renewed.

**Fix.** Loss notices are renewed too, until the contact has been silent for 30 days; see [LD29](LD29.md).

**Cost.** Their envelopes, every three days.

**Test.** `ContactIdentityTest.expiredLossQueryIsRepeated`.
