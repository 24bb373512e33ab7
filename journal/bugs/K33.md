# K33: damage can pass for one flipped bit

**Found by.** a review of the documented limits, by a model

**Symptom.** None observed. Random damage within one entry of 300 bytes is miscorrected with a probability of 2,400 in 2^32, and a cache payload that is damaged after its check is passed on.

**Cause.** The checksum of an entry also locates a flipped bit. A cache file has one checksum for each write, not for each envelope.

**Fix.** Each cache copy has a 16-bit checksum in memory, which every read checks. After a start, the first read from a cache file verifies that file, since opening may have read only its headers. The correction stays: without it, each flipped bit would lose a record, which is far likelier, and a bad sector spans several entries, which a correction cannot take for one.

**Cost.** 2 bytes of memory for each copy, and one more read of each cache file after a start.

**Test.** `StoreWatermarkTest.anyFlippedBitIsCorrectedAndReported`, and `damageWithTheChecksumOfOneFlippedBitYieldsNoWrongRecord`, which is expected to fail; `CopyLoaderTest.payloadThatIsDamagedWhileTheNodeRunsIsNotPassedOn`, `payloadThatIsDamagedBehindItsHeaderFileIsNotPassedOn`

**Outcome in 0.5.0.** Fixed by a second checksum, an Adler-32, for each commit that changes more than envelopes. A correction stands only if it then matches.

| Option | Cost |
|---|---|
| 4 more bytes in each record | A full store of 0.4.0 would outgrow its cap during compaction, unless the index knew each record's format |
| 11 spare bits of the tag, type and length | No space, but 0.4.0 would take the new tags for damage, and compact them away after a downgrade |
| One for each commit, in a padding entry | 12 bytes a commit, and 0.4.0 skips it. Chosen |

A flipped bit in a commit that also has other damage is no longer corrected. Records of 0.4.0 get a digest when they are next written or compacted.
The longer log moved a test's bad block over every marker of a new store, which then did not open at all; recovery now takes the watermark as proof of that commit.
A miscorrected envelope fails its authentication. Test: `StoreWatermarkTest.damageWithTheChecksumOfOneFlippedBitYieldsNoWrongRecord`.
