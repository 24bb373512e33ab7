# Disk space that an alarm can count on

**Problem.** The node deleted a file of 4 MB before each alarm, and relied on allocating its blocks again. That failed in [four ways](bugs/SR2.md).

| Option | Result |
|---|---|
| A larger file, replaced when it is linked | Fixes the size and the snapshot. Not ext4, where blocks go to root's 5% first, nor another program that takes them |
| `fallocate` beyond the end of the last segment | Java 17 and Android's public API have no call that keeps the size |
| A second log inside the file | Its own format, recovery, erasure, encryption and backup |
| The file becomes the last segment | Chosen. The unused rest is a torn tail, which every release discards |

The move is below the encryption, so the copy under a new nonce that follows each start uses it too. If writing in place fails, as it can on a copy-on-write file system, the file is deleted and the write repeated.

**Wrong guesses.**

- The move first followed only a failed append. But an alarm often fits in the last block, and then the commit that hands it to a peer fails. So it moves at once if the disk is known to be full.
- Only alarms could use the reserve at first. A recipient without a free byte then failed at the encounter's first ordinary commit, before the alarm. So any small commit may use the incoming file; a full disk admits no new records anyway.
- Compaction on the full disk closed the moved segment, and so gave its blocks away. It now waits.

**Measured** on ext4 that root refilled after every step, with two encrypted daemons of an ordinary user: 15 of 15 alarms were stored and received.

**Limit.** A restart frees the rest of a file in use. If root's blocks take that space, the node has only its other file, if any, until the disk has space again.
