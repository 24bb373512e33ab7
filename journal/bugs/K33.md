# K33: damage can pass for one flipped bit

**Found by.** a review of the documented limits, by a model

**Symptom.** None observed. Random damage within one entry of 300 bytes is miscorrected with a probability of 2,400 in 2^32, and a cache payload that is damaged after its check is passed on.

**Cause.** The checksum of an entry also locates a flipped bit. A cache file has one checksum for each write, not for each envelope.

**Fix.** None. Without the correction, each flipped bit would lose a record, which is far likelier. A bad sector spans several entries, which a correction cannot take for one. A damaged envelope fails its recipient's authentication, like one from a lying peer, and its author keeps the message.

**Cost.** None.

**Test.** `StoreWatermarkTest.anyFlippedBitIsCorrectedAndReported`; `CopyLoaderTest.payloadThatIsDamagedWhileTheNodeRunsIsNotPassedOn` is expected to fail
