# OP8: Switching privacy on strands enrolled phones

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Phones with codes from a network with derived keys never got the update, and were `revoked` after installing it by hand.

**Cause:** Such a file has no generation, so its codes had no key set, and the update assumed that every code has generation 0.

**Fix:** A code always has generation 0, and the update that adds this generation gives every holder a record. A phone with a code that 0.3.0 issued under derived keys has no secret that a relay lacks, so an encounter cannot safely give it the file: it needs `network install` or a new code, and the confirmation says so.

No protocol can do better for that phone. The operator has recorded nothing about it, and a relay can compute all that its code holds. Whoever takes a relay can therefore answer any challenge
as the phone would, and would get the keys that the update is meant to withhold from relays.

**Cost:** That update has one key record per village.

**Test:** `RevocationTest.phoneWithACodeTakesTheUpdateThatSwitchesPrivacyOn`.
