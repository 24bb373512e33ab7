# OP34: a copy written over another state of the store revives removed records

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** After a repeated `cp -a net BACKUP/`, or a copy put back after a network update, each command failed with "The store's NETWORK record cannot be decoded".

**Cause.** `cp` deletes no file, so compacted segments returned. Compaction of the oldest segment drops its removal entries, so removed records of any type returned too, here a second network file.
A copy that is put back also shortens the segment that was its head, which loses entries in the middle of the newer log. [ST19](ST19.md) had fixed only the size of such a directory.

**Fix.** The retire entry of the oldest segment now covers all older ones, and compaction carries it forward. Recovery deletes the retired segments if the
remaining ones are undamaged and as many as the last commit counts. A first attempt to keep an older copy never ran on real files; [ST24](ST24.md) replaced it.
Reading only the newest NETWORK record was rejected: deleted messages and contacts would still return.

**Cost.** At most 13 bytes for each compaction, and a second scan of a merged directory. Where both states were written by 0.3.0 or earlier,
a segment whose retire entry has been compacted is not recognized.

**Test.** `OverwrittenStoreTest`
