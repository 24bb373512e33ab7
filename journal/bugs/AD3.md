# After a merge, an office and a hub that were revoked by name stayed authorized

- **Found by:** the tester of the operator's tools
- **Symptom:** The lost directory had replaced both. The restored one revoked their names, and the merge took the replacements from the missed file.
- **Cause:** Only villages, couriers and relays got a `Revocation` record, by which a merge ends the other copy's holder of that name.
- **Fix:** Hubs and offices get the courier's record, since the three share a namespace, and the merge applies the same rule. It lists each that it revokes.
- **Cost:** About 20 bytes for each such revocation. One that 0.5.0 has signed has no record.
- **Test:** `RevocationConvergenceTest`
