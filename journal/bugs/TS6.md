# TS6: release 0.5.0 opened a store that 0.6.0 had written

**Found by.** The tester of the fixes of the store.

**Symptom.** A deletion under 0.5.0 left the text in `diagonal-*`, which that release does not know. It does not know the new record types and fields either.

**Cause.** No version marked the store.

**Fix.** The node's record has version 3, which 0.5.0 refuses. It joins the first commit that is written anyway. A commit at the opening was rejected: a full disk must still show its messages, and reading must convert nothing.

**Cost.** 4 kB in one commit. There is no return to 0.5.0 except from an earlier backup.

**Test.** `StoredRecordTest.firstCommitRaisesTheNodeVersionOfRelease050`.
