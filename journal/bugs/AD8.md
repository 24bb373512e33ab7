# A dry run converted the node of an earlier release's directory

- **Found by:** the tester of the operator's tools
- **Symptom:** After `network update --dry-run`, 0.4.0 refused the directory.
- **Cause:** The dry run opened the node for writing.
- **Fix:** It opens the node read-only, so a conversion stays in memory.
- **Cost:** The dry run needs memory for the node's changes.
- **Test:** `DirectoryRestoreTest.dryRunWritesNothingToTheNode`
