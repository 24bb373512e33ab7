# SR7: `backup export` and `inbox` ran out of the documented heap

**Found by.** The tester of the store, with 200,000 short messages and a heap of 96 MB.

**Cause.** The export held the node, the archive, its sealed copy and Argon2's 32 MiB at once. `inbox` collected all lines before it unlocked the node.

**Fix.** The export derives its key first, and then streams the archive, from the daemon too. `backup restore` reads the file twice: to verify it, and to extract it.
Both use Bouncy Castle's GCM, since the JDK's decryption and Android's cipher hold all the data. A listing prints and reopens the node for each sixteenth of the heap; a temporary file would put plaintext on the disk.

**Cost.** A restore decrypts twice. A listing of that store opens the node about 15 times.

**Test.** `BackupHeapTest`, which now also restores 40 MB in a heap of 64 MB. The listing was checked with the tester's script only.
