# `network seed` did not repair a damaged segment

- **Found by:** the tester of the operator's and the owner's tools, from the code
- **Symptom:** A running node kept a damaged segment, and reported the release as complete.
- **Cause:** An import skipped each held segment unread.
- **Fix:** It verifies the segment first.
- **Cost:** One read of each held segment.
- **Test:** `ReleaseTransferTest.importReplacesADamagedSegment`
