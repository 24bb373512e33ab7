# Two files with one serial number split the network without a warning

- **Found by:** `RevocationConvergenceTest`, in a run of 400 seeds
- **Symptom:** A restored directory's update, or its merge with an early missed file, got the serial number of the lost directory's last file. Each phone kept the one that it had, and where their zones differed, a village exchanged nothing.
- **Cause:** Neither file supersedes the other, and phones returned one only for a revocation.
- **Fix:** A phone keeps another file with its serial number as the missed one, so the operator is asked to merge. The merge has a higher number.
- **Cost:** Two such files of equal length and with equal revocations are still not noticed; the next update ends that.
- **Test:** `MissedRevocationTest.fileThatAddsNoRevocation…`, and seeds 40, 106 and 386
- **Rejected:** A random number in section 6 for every update. It would return every missed file, but a phone could no longer tell which files revoke something.
