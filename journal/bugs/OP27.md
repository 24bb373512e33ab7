# OP27: A restored node locks an encrypted operator's directory

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Neither passphrase opened both operator.json and the node.

**Cause:** The restored store took the backup's passphrase, and the commands have one secret for both.

**Fix:** `backup restore` takes `--store-passphrase-file` or `--store-key-file`, and refuses an operator's node whose secret would not open operator.json. The case's script restores with the backup's passphrase alone, so it now stops at that refusal: nothing it gives could keep the directory's passphrase.

**Cost:** Two options.

**Test:** `DirectoryRestoreTest.restoredNodeMustHaveThePassphraseOfItsDirectory`.
