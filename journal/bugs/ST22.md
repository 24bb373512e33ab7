# ST22: a snapshot passed for its original

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** Without birth times, a command on a `cp -al` snapshot from the second of the last stop marked the original as damaged.
- **Cause:** The snapshot shared the symbolic link that is an anchor, and its change time had whole seconds.
- **Fix:** A link with a second name is no anchor.
- **Cost:** None.
- **Test:** `ChangeTimeMarkerTest.snapshotInTheSecondOfTheMarkerIsARestore`
