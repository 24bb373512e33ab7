# An fsync shows a relay which block held a phone's message

**Found by:** a lead of an independent test of carrying, by a model; confirmed by counting a node's fsyncs at each frame. The delay was not measured on a phone.

**Symptom:** A phone synced its disk, before its next frame, after exactly the block that held its message. An author synced before its first upload, and no other phone did.
The relay knows who uploaded each block.

**Cause:** A delivery, and the mark that an own envelope has left, are committed before the next record. Nothing else on a relay link commits.

**Fix:** The phone applies its downloads once for each second of the link, and at the end of the stream. It then syncs whether or not anything changed, and also before its first upload.
Deferring only the commit was rejected: any other link or request commits what is staged, and a relay can open a second link.

This removes the largest signal, but the time is not constant. A delivery takes more processing and a longer write. [CA20](CA20.md), [CA21](CA21.md) and [CA22](CA22.md) are the fsyncs that this fix missed.

**Cost:** About one fsync for each second of a download, and one for each upload. A delivery waits up to a second more, or until the link ends if the relay stalls.

**Test:** `RelaySyncTest`.
