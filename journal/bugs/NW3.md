# A phone that was enrolled from a lost directory could lose the key for updates

- **Found by:** `RevocationConvergenceTest`
- **Symptom:** A phone with a code from after the backup installed the restored directory's file. It then exchanged nothing, returned no missed file, and never got the merged one.
- **Cause:** A code from after a rotation lacks generation 0, under whose key phones offer the file. The phone read that key from the installed file, with a secret of the current generation, and the other copy's file had none for it.
- **Fix:** A phone stores the secret of generation 0 whenever it installs a file. One that 0.5.0 has stranded needs `network install`.
- **Cost:** About 40 bytes.
- **Test:** `RevocationConvergenceTest`
