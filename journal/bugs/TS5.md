# TS5: overlapping exports confirmed an incomplete backup

**Found by.** The tester of the fixes of the store.

**Symptom.** An export exited with 0 and an invalid file, if a second one to that name had started and was killed.

**Cause.** Both used `FILE.part`. The second replaced it, and the first renamed it.

**Fix.** Each export writes `FILE.RANDOM.part`, and deletes the earlier ones, so a killed export leaves at most one. A lock was rejected: some removable and network file systems have none.

**Cost.** The earlier of two exports fails, even if the later one is killed.

**Test.** `PrivateFilesTest.writerDoesNotRenameTheIncompleteFileOfALaterOne`.
