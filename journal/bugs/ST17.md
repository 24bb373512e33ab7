# ST17: `wipe` overwrites any subdirectory called `store`

**Found by.** an independent test of the owner's tools, by a model

**Symptom.** With a wrong `--data-dir`, a user's files were erased.

**Cause.** The wipe tested only that the name exists.

**Fix.** A directory is a store only if it holds a segment, a key file or a watermark, or nothing.

**Cost.** None.

**Test.** `DirectoryWiperTest`
