# ST29: recovery of merged copies deletes the wrong state

- **Found by:** an independent test of the fix of [ST24](ST24.md), by a model.
- **Symptom:** A backup directory on which one command had run opened with 10 of 60 messages, and the later segments were deleted. Without birth times, an abandoned history replaced the latest. An interrupted copy opened without 99 messages and without a damage warning. A copy of a running node that missed the watermark file opened with the previous copy.
- **Cause:** Three guesses: birth times ranked the copies, the segment count stood for wholeness, and a segment after the chosen watermark was taken for another state.
- **Fix:** A checked backup and an abandoned history leave the same segments and watermarks, and need opposite choices, so no ranking can work. The file `.history` has a fixed name, so the last copy overwrites it, which records the order. A state is whole only if its retire entries cover its gaps. Later segments are deleted only if a replaced watermark accounts for them. Everything else is refused, and the error lists the whole states. Without birth times, a watermark file is the directory's own only if an anchor confirms that, since inode numbers are reused. Moving the other state aside was rejected: erasure and key rotation would have to reach it.
- **Cost:** One small file, written once for each restore. An interrupted copy, or an older copy over a newer one that was never opened, is often refused although an earlier state is whole. Segments do not refer to each other's content, so an interrupted copy that does not proceed in name order can still pass for whole: if it joins two histories, or if the missing segment precedes the first retire entry with a range and an old segment fills the count. A directory with one watermark file is checked by end markers and by the count of unretired segments.
- **Later (open):** A backup directory with an abandoned history, copied over a newer copy that was never opened, can replace segments of that copy unnoticed. A refusal where the end in `.history` is below the highest watermark prevented that, but also refused whole backups, and was undone ([ST38](ST38.md)). A checksum of the preceding segment in each segment was rejected: compaction removes that neighbor. [ST35](ST35.md) is open too.
- **Test:** `OverwrittenStoreTest`: random histories with complete, repeated and interrupted copies in both directions and commands on the backup, plain and encrypted. `backupWithTwoHistoriesOverANewerUnopenedCopyIsRefused` is expected to fail.

**Outcome in 0.5.0.** Fixed: a directory with watermarks of two histories is refused, and [nothing is guessed](../mixed-copies.md). Test: `OverwrittenStoreTest.backupWithTwoHistoriesOverANewerUnopenedCopyIsRefused`.
