# A village that 0.4.0 had revoked got no key grants

- **Found by:** the tester of the operator's and the owner's tools
- **Symptom:** During the overlap, `network grant` said that the keys had switched.
- **Cause:** 0.4.0 did not record which holder a village's revocation replaced.
- **Fix:** A revoked holder with current keys belongs to such a village if exactly one has its zones, or in generation 0 if there is only one.
- **Cost:** The phones of several such villages that cannot be told apart still enroll in person, and the command says so. A listed phone of a removed village with the same zones can get the grant.
- **Test:** `GrantCommandsTest.villageWhoseRevocationNamesNoHolder…`
