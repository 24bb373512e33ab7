# ST24: a copy that is put back mixes two states

- **Found by:** an independent test of the store, by a model.
- **Symptom:** After a copy with 50 messages was written over the state with 150, the outbox held 0-49 and 89-149. After network updates, each command failed with "The store's NETWORK record cannot be decoded".
- **Cause:** The fix of [OP34](OP34.md) needed the copy's watermark, but `WatermarkFile` reports none for a copy, and its test supplied one through a stub. The log also did not say which segments form a state: a retire entry for a middle segment vanished with the segment that held it.
- **Fix:** A directory with several watermark files reports that of the latest copy, and `MergedCopies` keeps that state before recovery changes any file. A copy from 0.1.0 has no watermark, and is known by its marker. If the copy is not whole, the newest whole state is kept, and without one the opening is refused. Compaction keeps a retire entry for each gap in the sequences, so a state's segments are known exactly. Preferring the newer state was rejected: after a restore, two histories use the same file names, and only the state that was written last is certainly whole.
- **Later:** [ST29](ST29.md) replaces the choice among the states.
- **Cost:** 13 bytes for each gap. Segments that are put back without their watermark file count as damage to the newer log unless that is whole.
- **Test:** `OverwrittenStoreTest`, with `cp -r`, `cp -a`, `rsync` and `tar` on plain and encrypted files; it also passed with 40 seeds for each.
