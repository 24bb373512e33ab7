# GR190: a member of an office's list can miss a shared envelope (open)

- **Found by:** `OfficeConvergenceTest`, seed 344, a history of a restored office.
- **Symptom:** The member gets the announcement only as its own copy, after the timeout: 15 to 24 h later. Nothing is lost or repeated.
- **Cause:** Unknown.
- **Wrong turn:** The test's wait was first raised from 12 to 36 h, which would have hidden any such delay. It is 12 h again.
- **Test:** `OfficeConvergenceTest.listMessageArrivesBeforeItsTimeout` is expected to fail.
