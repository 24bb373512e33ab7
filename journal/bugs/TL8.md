# TL8: the daemon of a renamed directory wrote into the next node at that path

**Found by.** The tester of the operator's tools.

**Symptom.** After `mv node node.old` and `init`, the old daemon acknowledged sends that neither directory had, and the new node no longer opened.

**Cause.** Open files and the lock follow the inode, but each new file was resolved from the path.

**Fix.** The store notes its directory's inode, and checks it before it lists, opens, changes or deletes a file, the key files included. The daemon exits within 5 s, and leaves the path's files alone.
Following the directory needs `openat`, which Java does not offer for all of these calls.

**Cost.** One `stat` for each append. A rename between the check and the call can still misplace one file.

**Test.** `StoreFilesTest.renamedStoreChangesNoFileOfItsSuccessor`.
