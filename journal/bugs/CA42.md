# CA42: on a read-only disk, each upload makes a relay drop blocks and store none (partly open)

**Found by:** an independent test, by a model, as an unconfirmed lead.

**Symptom:** After its disk became read-only, a relay dropped about as many blocks as each visitor uploaded. It soon served none, although it could read them all.

**Cause:** `BlockLog.append` took every failed write for a full disk ([CA15](CA15.md)), and evicted a segment whether or not its file could be deleted.

**Fix:** A failed write displaces a segment only if the segment's file is deleted. That alone still lost a segment for each visit on a real ext4 disk, as a later independent test showed:
the failed deletion had closed the file, which could not be opened for writing again. So a file is now closed only after its deletion.

**Cost:** If the disk is full and only the next victim's file is undeletable, uploads are refused until that segment expires. Eviction for the relay's own capacity
is unchanged, so that one such file cannot stop it: a log that is at its capacity when the disk becomes read-only still drops one segment.
By reading, a relay with over 256 files still drops those that are not open at that time.

**Test:** `BlockLogTest.uploadOnAReadOnlyDiskDisplacesNoBlock`, `ReadOnlyDiskTest.failedDeletionKeepsTheFileOpen`; `read_only_relay_drops_segment_per_visit.py`.
