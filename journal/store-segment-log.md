# The store: a segment log keyed by record ID

## Problem

A node needs atomic commits over envelopes, channels and the inbox, under a hard cap, on storage that
tears writes. An 8,000,000-byte box must hold 22,500 envelopes of 288 bytes, which leaves 67 bytes
each for all overhead. A replay opens 40,300 stores, so memory and open time matter too.

An earlier library evaluation had ruled out SQLite (25 KB written per one-record commit, 194 KiB per
open store) and a slot file (no atomic batches).

## Decisions

The rejected options in this table were rejected by calculation, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Which segment to compact | Always the oldest. It never copies a tombstone, but erasing one key rewrites the whole log, daily. | Any segment. Entries name a reusable ID, so a later put supersedes a tombstone, and at most one entry per ID is carried forward. Erasing a key from a full 8 MB store writes under 130,000 bytes. |
| Room for a mass removal | Splitting the commit, which loses atomicity. | Each record is charged 16 bytes for one later update. It costs 1,200 envelopes of 25,000, and that room doubles as slack for compaction. |
| Large commits | One oversized segment, whose copy needs as much reserve. | A commit spans segments. |
| Checksums | One per commit: a bad byte loses the whole commit. | One per entry, masked by salt and position. Without a salt, a stranger could put a valid entry inside an envelope and wait for a torn write. |
| Torn or damaged last commit | Treating both as torn, which silently undoes a delivery. | An unsynced 12-byte seal after the fsync. |
| What damage costs | Rekeying every channel for any bad byte. | Markers count the entries that are not envelopes, so recovery knows what kind it lost. |
| Failed fsync | Rewriting the last commit at each open: it needs space, and a crash in between loses an acknowledged commit. | Truncating at once. After a kill in between, [recovery rewrites the segment](bugs/K9.md). |
| Version and cap | A header, whose loss makes a file unreadable. | The file name. |

The [measured costs](#measured-costs) are below. Near the cap, random removal writes 9 times the
body bytes; at 22,500 envelopes removed oldest first, 1.13 times.

## What failed

- **The reserve file came back too early.** After a full disk it fitted again exactly, so the next
  commit failed again, without end. It now probes for half as much again.
- **The fsync in recovery can fail too.** In 2 of 100,000 simulator runs a killed process left an unsynced
  commit, the fsync at the next open failed, and the open after that trusted the page cache. Such a
  segment is now written again through a checksummed copy.
- **That copy could be discarded too early.** A kill just before the rewritten segment's fsync, a failed
  fsync of the copy and a power loss lost the segment, in 1 of 100,000 runs: the segment looked intact in
  the page cache. A byte after the copy now says that it is durable.
- **Staged removals free nothing.** Evicting for the owner made the live size fit, while the commit
  still had to fit beside the evicted records. One simulator run in 12,000 had a channel record refused
  halfway through a scheduler pass. `canStage` now checks this before an operation starts, the
  smallest commit reserve went from 2,000 to 8,000 bytes, and passes over all channels commit in parts.

## Measured costs

With 288-byte envelopes in 8,000,000 bytes of memory, 8 replaced per commit (`StoreBenchmark`, AMD EPYC):

| Live envelopes | Bytes written / body: oldest removed | Random removed | fsyncs per commit | Open (ms) |
|---|---|---|---|---|
| 2,500 | 1.13 | 1.92 | 1.2-1.3 | 0.6 |
| 22,500 | 1.13 | 5.22 | 1.1-1.4 | 4.5 |
| 23,800 (full) | 5.10 | 9.03 | 1.4-1.7 | 6.1 |
