# GR190: a member of a list can miss its shared envelopes (fixed)

- **Found by:** `OfficeConvergenceTest`, seed 344.
- **Symptom:** The member gets each announcement only as its own copy, after the timeout: 15 to 24 h later. Nothing is lost or repeated.
- **Cause:** A key's version is its second above 16 random bits, and exceeds the versions in the holders' records. When a key is dropped, so are the records of the holders that have not acknowledged it.
  A second key within the same second could then get a lower version. A member that had both took the new one for the superseded one, and ended it on the next day.
- **Fix:** The owner remembers the version of the key that it has dropped. That is not stored, so it would take a restart within that second, or a restart and a clock that is set back, for the delay to return.
- **Wrong turns:** The history was taken for one of a restored office, but has only a backup. The test's wait was first raised from 12 to 36 h, which would have hidden any such delay. It is 12 h again.
- **Test:** `OfficeConvergenceTest.listMessageArrivesBeforeItsTimeout`.
