# ST15: a command on a `cp -al` snapshot runs on the original's daemon

**Found by.** an independent test of the store, by a model

**Symptom.** `message delete` on the snapshot erased the conversation in the original.

**Cause.** The directories shared the inodes of `lock` and `api-address`. A running daemon also went on appending to the head segment that it shared with the snapshot.

**Fix.** Each directory locks only the byte of `lock` at its own inode number, which still conflicts with the whole-file lock of release 0.3.0. A shared `api-address` is replaced, and the link count of a log file is checked before every write.

**Cost.** One `stat` for each append to the log.

**Test.** `HardLinkSnapshotTest`
