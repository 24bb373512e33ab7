# Root could create a node in the service user's directory

- **Found by:** the tester of the operator's and the owner's tools
- **Symptom:** `relay install` as root succeeded, and the service could not open the node.
- **Cause:** Only opening a node checked the owner.
- **Fix:** Creating one checks the owner of an existing directory too.
- **Cost:** Root can no longer create a node in a directory that another user has made for it.
- **Test:** `InterruptedCommandTest.rootInstallsNoRelay…`
