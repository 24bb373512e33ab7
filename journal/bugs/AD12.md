# Two overlapping `network create` commands left an unusable directory

- **Found by:** the tester of the operator's tools
- **Symptom:** One exited with 0, and the node belonged to another network than operator.json.
- **Cause:** The check for operator.json and its first write preceded the directory's lock.
- **Fix:** Both happen under the lock.
- **Cost:** None.
- **Test:** `InterruptedCommandTest.creationWritesNothingWhile…`
