# OP9: `network revoke` hits a courier with a village's name

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** `network revoke Mill` revoked the courier `mill`, and reported success.

**Cause:** Only a new courier was checked for a clash, not a new row.

**Fix:** A new row with a courier's name is refused. In a directory that already has the clash, the revocation is refused until the village is renamed.

**Cost:** None.

**Test:** `RevocationTest.rowWithACouriersNameIsRefused`.
