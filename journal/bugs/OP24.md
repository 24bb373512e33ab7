# OP24: A passphrase that is not UTF-8 collapses

**Found by:** an independent test of the operator's tools, by a model.

**Symptom:** Any Windows-1251 word of the same length decrypted the signing key.

**Cause:** The JVM replaces each invalid byte of the variable or the prompt by U+FFFD.

**Fix:** A new passphrase with that character is refused. An existing directory still opens as before, since its original bytes are lost; restoring a backup with `--store-passphrase-file` gives a node a sound passphrase.

**Cost:** `backup export` of such a store needs a passphrase file with the replacement characters.

**Test:** `TerminalPromptTest.newPassphraseWithAnUndecodableByteIsRefused`.
