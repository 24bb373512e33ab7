# A missed revocation of an office was never returned

- **Found by:** the tester of the operator's tools
- **Symptom:** A restored directory signed two updates. The revoked office was active again, its messages arrived, and `network health` exited with 0.
- **Cause:** Phones compared only section 6, the revoked holder numbers. An office's revocation was a flag in section 16.
- **Fix:** Section 6 lists a derived number for each revoked office, so phones of 0.5.0 return such a file too. The flags of a file that 0.5.0 has signed also count. While a phone has a missed file, the offices and hubs that it revokes stay revoked there.
- **Cost:** 5 bytes for each revoked office. A missed file of 0.5.0 with only an office's revocation is downloaded by phones of 0.5.0 at each encounter, until the merge.
- **Test:** `MissedRevocationTest.missedRevocationOfAnOfficeAndAHubHoldsAndReturns`
- **Rejected:** Adding the offices to the offer's sum: 0.5.0 would never recognize that sum, and download the same file at every encounter.
