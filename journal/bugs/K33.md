# K33: damage can pass for one flipped bit

**Found by.** a review of the documented limits, by a model

**Symptom.** None observed. Random damage within one entry of 300 bytes is miscorrected with a probability of 2,400 in 2^32, and a cache payload that is damaged after its check is passed on.

**Cause.** The checksum of an entry also locates a flipped bit. A cache file has one checksum for each write, not for each envelope.

**Fix.** Each cache copy has a 16-bit checksum in memory, which every read checks. After a start, the first read from a cache file verifies that file, since opening may have read only its headers. The correction stays: without it, each flipped bit would lose a record, which is far likelier, and a bad sector spans several entries, which a correction cannot take for one.

**Cost.** 2 bytes of memory for each copy, and one more read of each cache file after a start.

**Test.** `StoreWatermarkTest.anyFlippedBitIsCorrectedAndReported`, and `damageWithTheChecksumOfOneFlippedBitYieldsNoWrongRecord`, which is expected to fail; `CopyLoaderTest.payloadThatIsDamagedWhileTheNodeRunsIsNotPassedOn`, `payloadThatIsDamagedBehindItsHeaderFileIsNotPassedOn`
