# OP47: merging a missed file revokes the current replacement of a relay

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** Both copies had revoked and provisioned one relay. The merge revoked both replacements, with a notice.
- **Cause:** Certificate numbers are derived, so that an old backup recognizes later relays. Both replacements therefore had one number.
- **Fix:** The precedence of [OP41](OP41.md) alone left the seized relay enrolled. The number now also depends on the random ID of the relay's last revocation, which each file's snapshot has. The merge keeps the replacement of the directory that runs it, and revokes the other, deriving its number if no file lists it.
- **Cost:** Replacements after revocations by 0.3.0 still share a number.
- **Test:** `DirectoryRestoreTest.mergeKeepsTheRestoredCopysReplacementOfARelay`, `oldStateRecognizesTheReplacementOfARelay`
