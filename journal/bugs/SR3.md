# SR3 and SR6: a passing read error was written back as zeros

**Found by.** The tester of the store, with a preloaded library that fails reads.

**Symptom.** One deletion during an outage of 120 KiB erased 425 of 3,999 messages of an encrypted node, with status 200 (SR3). On any node, a deletion that failed erased 14 to 27 (SR6).

**Cause.** `FileStorage.read` returned zeros for an unreadable sector to every caller. The key rotation and the copy that precedes a change took them for content.
Each replaced file also left the count of bad sectors, so the limit of 32 KiB was never reached.

**Fix.** A read fails, unless a recovery has declared its sector lost: see [read errors](../read-errors.md).

**Cost.** No fsync or write. A reload after a read error reads the log once more. A running node with damage beyond the parity is unavailable for 30 s.
A hub drops a whole queue file with a bad sector, where it dropped the part from that sector on; the gateways send those packets again.

**Test.** `TransientReadErrorTest`. The simulator's storage runs now fail reads of the log too, but cannot show this kind, since their disk replaces `FileStorage`.
Failing reads in conversations was tried and undone: their checkers read the node while the fault is scheduled, and met it themselves.
