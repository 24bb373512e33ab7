# A worker that reported a stopped peer was charged with the failure

- **Found by:** the tester of the operator's tools, from the code.
- **Symptom:** a healthy worker could be excluded after it had reported three paused or cut-off peers.
- **Cause:** a report of a lost peer counts against both workers, as is right for a broken link. The coordinator acted on the report at once, before its own request to the stopped peer had timed out.
- **Fix:** it reads the reports only when every worker has answered. A stopped peer fails that round first, and is the only suspect.
- **Rejected:** refunding the other suspect at an exclusion. If the reporter is the one that is cut off, it would then get each of its peers excluded in turn.
- **Cost:** a reported failure can wait up to `--worker-timeout` for a silent worker.
- **Test:** `CoordinatorTest.workerThatReportsAStoppedPeerIsNotSuspected`
