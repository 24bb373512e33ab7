# The replay's memory, and the cost of an encounter

## Problem

The full-size week has 1.19 MB per node in 48 GB, and scale 0.2 has 1 MB per node in 8 GB. A node took
0.52 MB of live heap and 1.09 MB of simulated disk. The week reached 60% in 743 s with a 35 GB heap,
slowed by full collections and by the writeback of the spill. Scale 0.2 thrashed in a 5.5 GB heap.

## Where the memory was

The heap, from a dump on the sixth day of `valleys` 0.1, with each array counted for the field that owns
it. The second column is the seventh day of scale 0.2, so it holds more.

| KB per node | Before | After |
|---|---|---|
| Envelope index, for about 3,200 live copies | 190 | 144 |
| Record index | 86 | 82 |
| The node's last closed encounter | 92 | 0 |
| Channels, inbox and outbox | about 115 | about 125 |

The closed encounter was the surprise. The node's table dropped it only when the next one started, so
it outlived every young collection, and each encounter was promoted whole.

The disks, from a parse of every file on the fifth day of scale 0.05: of 1,086 KB per node, 786 were
envelope bodies, and only 38 of those were distinct across nodes. Entry headers took 88 KB, state and
removal entries 96, and all other records 93.

## Choices

**Share envelope bodies between the simulated disks.** A file is kept as literal bytes and references
to reference-counted envelopes. The compression is lossless, and the node still reads, checksums and
hashes its own bytes. Rejected by calculation:

- Spilling 20 GB or more. An encounter reads about 57 envelopes at random, so the week would make
  hundreds of millions of disk reads.
- Compacting the log harder. Dead envelopes are at most a fifth of it, and real phones would pay in writes.

**Spill full chunks once, with positional writes.** A shared mapping is written back again after every
append to the same page. The old spill was not timed against the new one by itself.

**Keep both indexes.** The state word is in both (28 KB per node). Compaction needs the committed state
by record ID, and planning scans the staged one in arrival order. Merging them would put a callback
into the commit path, for 6% of the heap.

## Each change by itself

`deliveries.csv` was byte-identical across each change. "Alternating" is three runs each of the commit
and its parent on an idle 32-core machine, `valleys` 0.05 with `-Xmx4g`. The machine differs between rows.

| Change | Memory | CPU per encounter |
|---|---|---|
| Release a closed encounter | 92 KB less heap per node | Alternating: 1.98, 1.87, 1.81 ms before; 1.81, 1.74, 1.74 after |
| Share envelope bodies | Peak RSS 6.7 to 5.3 GB: 0.68 MB less per node | Alternating: 1.86, 1.63, 1.57 before; 1.82, 1.70, 1.61 after. It costs about 3% |
| 10% spare index slots instead of 40%, and a table that is no power of two | 50 KB less per node | 1.34 before and after, one run each on a busy machine |
| Halve the envelope trace, and grow the logs by an eighth | About 25 KB less per node at scale 0.2, by calculation | Not timed |
| `EntryTable` for announcements, with a filter on the expected addresses | 2 KB more per node | Together, one concurrent pair of single-threaded runs of 64 hours: 0.91 to 0.82 ms. In profiles, adding a page fell from 6.4% to 2.4%, and the address lookup from 1.7% to 0.4% |

All together, on scale 0.1 with a 4 GB heap and 16 threads, alternating: 976a060 was stopped at 200 s
three times, and 2f382de took 163, 150 and 132 s. That includes the cheaper handshake of `crypto-backends.md`.

## What failed

- **55% of the RAM for the heap.** Scale 0.2 in 8 GB thrashed on its last day, and the new watchdog
  stopped it. The estimate had missed the envelope trace (43 KB per node) and the growth of the
  outbox. It finishes with 60% and half the trace.
- **Prefetching envelopes before a segment is read.** Opening a store took 400 ns per envelope with
  it and 370 without, against 100 with unshared disks. TLB misses are the likely limit.
- **`-XX:MinHeapFreeRatio=60`,** to avoid full collections while the heap grows: 16 either way, and four
  times as many young ones.
- **Transparent huge pages.** For the heap: 1.66, 1.59, 1.56 ms without and 1.59, 1.55, 1.54 with. For
  the disks they save a fifth of a read, but need direct buffers and a glibc tunable. Neither is a default.

## Roofline

The mean encounter of `valleys` 0.2 has one handshake, 76 frames of 235 bytes, about 3,000 announcement
entries, 1,300 address tests, 57 envelopes read and 41 stored. The floor multiplies these counts by the
unit costs in `crypto-backends.md`, `docs/protocol/link.md` and a single-threaded test of the store.
The share is from a profile of the second day at scale 1, on 12 threads, at about 1.2 ms an encounter.

| Part | Floor, us | Share of the profile |
|---|---|---|
| X25519: 2 x (26 + 27 us) | 106 | 12% |
| Frame cipher: 152 x 0.59 us | 90 | 12% |
| Address hashing: 4,300 x 1.4 ns | 6 | 6%, mostly key schedules |
| Rice coding and lookups: 3,000 x 16 ns | 48 | 8% |
| Index scans: 140 KB at 10 GB/s | 14 | 7% |
| Envelope reads: 57 x 0.7 us | 40 | 7% |
| Storing and committing: 41 x 0.7 us | 29 | 10% |
| Garbage collection | 0 | 17% while the heap grew |
| The rest: link, channels, scheduler | | 21% |
| Total | 333 | |

The goal of 1 ms is met only by one thread on the first days. A whole week on 12 to 32 threads takes 1.2
to 1.6 ms. No function has over 7% of the profile. What remains is spread over cache misses, since each
encounter starts on two cold nodes, and about 0.5 MB of short-lived allocation per encounter.

## The disks with weighted replication

In 0.4.0 a phone of `highlands` 0.02 with `--hardware android` had 2.4 MB of simulated disk after three days. A parse of its snapshot showed 38,800 envelopes
at 6 bytes each, 12,500 vaccines at their full 15 bytes, 0.58 MB of state log, 0.63 MB of header files, and 0.2 MB of durable log. The data plane dropped the header
files of small caches and halved the state log. The rest is the simulator's:

| Change | By itself |
|---|---|
| Share vaccines too; a token is 4 bytes, since a page of items gives the length | Disks of 914 MB against 1,239 on day 5, or 0.4 MB less for each phone. About 60 MB of that moved to the heap, by calculation |
| Items in the heap, which has huge pages; no lock but for the first and the last reference | Nothing on one thread: 93.7 s in encounters for both, run concurrently. Contention on 32 threads was not measured |
| State logs and header files spill from three quarters of `--memory` on | Not timed. A node reads them only when it starts, and cache files at random |

A checkpoint of day 4 now takes 0.98 MB a phone. One of day 5 took 1.8 MB before the first change and the shorter state log.

### What failed

- **Prefetching the shared table's entries before an append.** Looking items up fell from 1.5% of the profile to 0.8%, and the total did not move (75.3 s against 73.6).
- **G1 for a tight heap.** The indexes are rebuilt daily and grow by copying, so about 6 MB for each phone and day reach the old generation. I expected G1 to free
  such regions without moving the rest. With 1.45 GB live in 2 GB, 34 hours of `highlands` 0.02 took 701 s of CPU against the parallel collector's 611. Its pauses were
  shorter (26 s against 38), but concurrent marking took 13% of the profile. The parallel collector took 10% in all, with 25 full collections.
- **Prefetching items in a bulk read, and pages of 8,192 items.** In a test of the disk alone with 2.5 million items, the variants' runs overlapped: 91 to 227 ns an item without, and 127 to 200 with.
- **Promoting at the first collection** (`-XX:MaxTenuringThreshold=0 -XX:-UseAdaptiveSizePolicy`, no survivor space). In one concurrent pair the pauses fell from 22 to 17 s, and the CPU time from 394 to 386 s.
  It needs a fixed heap, so only workers could use it, and was not tried at full size, where pauses take 4.5%.
- **Encrypting frames in place** was not built. Ciphers and links allocate 10% of an encounter's 2.3 MB, and young collections take 3 to 5% of the time, so it could gain about half a percent.
  The ciphers' 6% are in BoringSSL and its JNI calls.

### What stands in the way of one machine

At full size (e2436501) the workers held 102 GB of heap and 83 GB of disks, against about 140 and 220 GB at c347a28d, which are extrapolated from one worker's heap on day 4 and the checkpoint of day 3.
The heap is 90% arrays of the copy indexes, and cannot spill. So 128 GB would leave nothing for the collector and the cache files' references, which are read at random.
By calculation, over half of the disks is the state log, at 7 to 14 bytes a copy against 4 for its reference. Both follow the number of copies that a phone holds, so
holding fewer worthless copies, or smaller index entries, is the remaining lever; the simulator's own share is small. [index-layout.md](index-layout.md) continues from there.
