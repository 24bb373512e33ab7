# A relay that only the lost directory had provisioned survived its revocation

- **Found by:** `RevocationConvergenceTest`, in a run of 400 seeds
- **Symptom:** Both copies revoked the same relay. The lost copy's replacement stayed valid, since no merge was asked for.
- **Cause:** Both files listed the same number, so neither lacked a revocation.
- **Fix:** Each revocation of a relay also lists a random number.
- **Cost:** 5 bytes each.
- **Test:** Seeds 122, 182 and 220
