# OP47: merging a missed file revokes the current replacement of a relay

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** Both copies had revoked and provisioned one relay. The merge revoked both replacements, with a notice.
- **Cause:** Certificate numbers are derived, so that an old backup recognizes later relays. Both replacements therefore have one number.
- **Fix:** None is possible for such relays: a revocation names only the number. The precedence of [OP41](OP41.md) was tried, and left the seized relay enrolled.
- **Cost:** The relay must be provisioned again. Two provisions whose clocks read the same second count as one, and stay valid.
- **Test:** `DirectoryRestoreTest.mergeRevokesBothReplacementsOfOneRelay`
