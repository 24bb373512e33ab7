# OP42: a dry run creates the operator's missing node

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** In a directory with only operator.json, `--dry-run` created `node/`, and printed "nothing was written".
- **Cause:** Opening the directory created the node, whatever the command.
- **Fix:** A dry run takes the time from the host and the network file from operator.json, as a new node would.
- **Cost:** None.
- **Test:** `DirectoryRestoreTest.dryRunCreatesNoMissingNode`
