# A merge let a revoked device keep the current keys for another overlap

- **Found by:** `RevocationConvergenceTest`, in a run of 400 seeds
- **Symptom:** Both copies had replaced one pending generation, and only one had revoked the courier. After the merge it worked until the next switch.
- **Cause:** Both replacements had the same number and start, and so the same secrets. The merge took them for one generation that both copies knew, although only one excluded the courier.
- **Fix:** Such a generation counts as the same only if it has no record that the other copy has withheld from a revoked holder.
- **Variant:** Seed 504, the only failure of a second run, of 700 seeds. The other copy had excluded the courier by a generation that started before this copy's current one, which still had its record. The same comparison now applies to the current generation.
- **Cost:** That merge switches keys at once.
- **Test:** Seeds 108, 324 and 504
