# ST37: a checked copy displaces a later copy of a 0.3.0 node

- **Found by:** an independent test of the fix of [ST31](ST31.md), by a model.
- **Symptom:** A 0.3.0 node was copied, checked with one command, and copied again. The directory opened with 10 of 60 messages, and deleted the later segment.
- **Cause:** 0.3.0 writes no `.history`, so that of the check stayed, and counted as proof that the checked state was copied last.
- **Fix:** One rule for this, [ST38](ST38.md) and [ST39](ST39.md): `.history` orders only the copies that write it, and its end is only a lower bound of the last copy. A watermark's content now says whether its writer has that file. If the highest watermark's has none, its state is preferred. Always preferring the newest state was rejected: an abandoned history leaves the same files, and would replace the current one. So was telling the release by its retire entries, which a copy can overwrite.
- **Cost:** 8 bytes in the watermark file. An abandoned history that 0.3.0 wrote wins in a backup directory while it is whole and the most advanced. So does a node that only 0.3.0 has run, against an older copy that 0.4.0 has opened. A tool that skips `.history` after a check still keeps the checked state ([ST32](ST32.md)).
- **Test:** OverwrittenStoreTest.laterLegacyCopyReplacesACheckedCopy (deleted in 5e74d200), randomBackupsWithMissingMetadataOpenWithTheLastCopy (since 5e74d200: `OverwrittenStoreTest.randomBackupsOfARunningNodeKeepTheLastCopy`)
