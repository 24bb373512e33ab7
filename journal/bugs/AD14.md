# A coordinator deleted every checkpoint before it wrote its results

- **Found by:** the tester of the operator's tools.
- **Symptom:** after a full disk at the end of a distributed replay, the same command started from the beginning.
- **Cause:** `Coordinator.run` deleted the snapshots, and then returned the result to the command that writes it.
- **Fix:** it takes the writer as an argument, and deletes the snapshots after that has returned.
- **Cost:** the workers keep their memory while the report is computed.
- **Test:** `DistributedReplayTest.checkpointSurvivesAFailedReport`
