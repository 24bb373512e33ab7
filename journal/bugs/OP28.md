# OP28: A key rotation ignores `clock set`

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** With a computer 20 days behind and a corrected node, the signed switch lay in the past.

**Cause:** Updates and provisions read the system clock.

**Fix:** They read the time of the operator's node.

**Cost:** None.

**Test:** `RevocationTest.keySwitchFollowsTheClockOfTheNode`.
