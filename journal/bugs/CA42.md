# CA42: on a read-only disk, each upload makes a relay drop blocks and store none (fixed)

**Found by:** an independent test, by a model, as an unconfirmed lead.

**Symptom:** After its disk became read-only, a relay dropped about as many blocks as each visitor uploaded. It soon served none, although it could read them all.

**Cause:** `BlockLog.append` took every failed write for a full disk ([CA15](CA15.md)), and evicted a segment whether or not its file could be deleted.

**Fix:** A failed write displaces a segment only if the segment's file is deleted. That alone still lost a segment for each visit on a real ext4 disk, as a later independent test showed:
the failed deletion had closed the file, which could not be opened for writing again. So a file is now closed only after its deletion.

A log at its capacity still dropped one segment, and one with over 256 files dropped those that were not open. So an eviction for capacity now needs a deleted file or a successful write of one byte,
which keeps a single undeletable file from stopping the log. A cache file that does not open for writing is read through a temporary read-only channel.

**Cost:** If the disk is full and only the next victim's file is undeletable, uploads are refused until that segment expires. On a read-only disk, each read of a closed file opens it.

**Test:** `BlockLogTest.uploadOnAReadOnlyDiskDisplacesNoBlock`, `uploadToAFullLogOnAReadOnlyDiskDisplacesNoBlock`, `ReadOnlyDiskTest.failedDeletionKeepsTheFileOpen`, `cacheFileThatIsNotOpenCanBeRead`; `read_only_relay_drops_segment_per_visit.py`. The last two causes were not tried on a real read-only disk.
