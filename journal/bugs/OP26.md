# OP26: A revoked phone redeems its one-time codes

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** The claimant exchanged a valid enrollment for a revoked one.

**Cause:** The issuer did not check its own state, and the claimant skipped the check for a code with a newer file.

**Fix:** A revoked issuer refuses every claim. The claimant checks a code against the newer of the two files, which covers an issuer of 0.3.0.

**Cost:** The claimant shows the code as used.

**Test:** `RevocationTest.revokedPhoneRedeemsNoOneTimeCode`.
