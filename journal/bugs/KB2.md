# KB2: an interrupted copy over another history could pass for whole

**Found by.** A review of the documented limits, by a model.

**Symptom.** A node was restored between two copies into one directory, and the second copy was interrupted. `store states` listed segments of both histories as one `whole` state.

**Cause.** Both histories use the same segment names, and a state was checked only by its names and markers.

**Fix.** Each commit that starts or retires a segment states the XOR of the checksums of the other segments in use. A state is whole only if they match. It is in the log and not in the watermark, which a copy may not have reached.
A head that an earlier release wrote has none, and a damaged state is not checked.

**Cost.** 13 bytes for each segment and compaction, one more CRC-32 over the log at each start, and no fsync.

**Test.** `LogStatesTest`.
