# ST8: a node cannot be read or saved after an ext4 error

**Found by.** an independent test of the store, by a model

**Symptom.** `backup export` and `outbox` failed with `Read-only file system`.

**Cause.** After the error, the mount stays writable by `access(2)`, while each open for writing fails.

**Fix.** The directory counts as read-only if opening a file for writing fails that way. A snapshot and a read-only view open no file for writing. A running daemon failed the reads too once a write had failed, since its reload needs a sync; it now answers them from a copy in memory.

**Cost.** One more `open` for each command. The copy takes as much heap as the log.

**Test.** `ReadOnlyDiskTest.directoryInWhichNoFileOpensForWritingIsReadOnly`, `ReadOnlyApiTest`
