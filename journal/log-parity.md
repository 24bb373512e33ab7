# One bad sector must not take a record's only copy

## Problem

The simulator damages up to 512 bytes of a log. In seeds 1..8000, 13 of 368 such damages lost a contact's name ([ST61](bugs/ST61.md)) or a device's keys ([ST62](bugs/ST62.md)).

Release 0.4.0 had no protection either. It kept the name and the keys in one record that every packet rewrote, so an earlier version usually survived. If none did, the whole contact was gone,
which its simulator accepted as a channel lost with a disk. Contacts, groups and facts are now written once, and the loss of one leaves the others behind, where the checks see it.

## Options

Only the last was built. The other figures are computed.

| Option | Cost | Protects |
|---|---|---|
| The name in each message, and the contact in the device's record | A repair path for each record type | Names. Not keys, groups or facts |
| Mirror each such record, like the identity | 4,096 bytes of padding each: 164 MB for 40,000 contacts | Those records |
| Mirror all of a commit's records after one padding | 4 kB for each received packet, which rewrites the device. Each compaction adds garbage, so it need not free space | Those records |
| A file of mirrors beside each segment | Twice the space for those records, and a second append for each packet | Those records, also against a long run |
| A parity block at the end of each segment | 3% of an 8 MB store, and 25% of the smallest | Closed segments, but never the head, where a new contact is |
| **One parity block for the log, in a file** | 9,256 bytes of the cap; 2,088 below 1 MB | Every record that its checkpoint covers |

## The parity

The store keeps the XOR of all bytes of the log by their offset modulo 4,608 (1,024 below 1 MB). A run of bad bytes touches each column once, so the XOR of the checkpoint and the files is the error.
The entries' checksums show where it starts, and confirm the repair. The width is a sector more than a block, because an encrypted file's header shifts the blocks; trying one window for each sector then finds the run.

A repair undoes nothing, so the node does not treat it as a restore: no channel is reset, and no message is marked. It still reports the damage, and the next commit rewrites the segment.

- **When.** A checkpoint follows a commit that adds a contact, device, invitation, group or fact, or changes a contact or group, and precedes the deletion of each segment. A send does not wait for one, so a message in the last two segments may be uncovered.
  A store without such a record, like most relays', kept none until [AL3](bugs/AL3.md).
- **Crashes.** Two names alternate, and the old file goes only once the new one is synced. Recovery writes one before it deletes a retired segment.
- **Erasure.** An old checkpoint and the remaining segments would give the XOR of an erased segment. So it is deleted with that segment, even if a full disk leaves no space for the next.
- **Not covered by one parity:** two runs at once, and a missing file. The [second parity](#two-bad-sectors-and-the-latest-messages) covers the first.

## Measured

| | Without | With |
|---|---|---|
| Violations after damage, `storage` seeds | 13 in 368 damages | 0 in 1,145 |
| Bytes written / body, 2,500 live envelopes, 4 replaced in each of 50,000 commits | 1.108 | 1.186 |
| Syncs for each of those commits | 1.077 | 1.116 |

The first version also wrote a checkpoint whenever a segment closed, and in stores without contacts. That broke `RecordStoreTest`'s bound of 1.25 on the bytes written. A compaction follows soon anyway.

It also covered only new records. An independent test then lost the acceptance of a team, which is a change, to one block.

The simulator drew the damaged file among all files, and gave up if that one had no settled commit. The new file would have diluted the damage, so it now draws among those that have one: 190 damages in 1,000 `storage` seeds, where there were 92.

## Two bad sectors, and the latest messages

One parity left two losses ([ST71 and KB1](bugs/ST71.md)): a second bad sector, in the log or in the parity, and any sector after the checkpoint.

| Option | Cost | Result |
|---|---|---|
| A file of mirrors beside each segment | Up to twice the space: 3.5 kB for an office's worker, where 3.3 kB are promised | Not built |
| A second copy of the parity | 9 kB | Not two runs in the log |
| Reed-Solomon over the rows | A log has more than 255 rows, so a multiplication in a large field for each word, also at each start | Not built |
| A checkpoint for each send | 3 fsyncs and 11.6 kB each | Not built |
| **A second XOR with a coprime width, and a journal after each checkpoint** | Below | Chosen |

Each bad byte is in one column of each parity. A column with one unknown byte gives it, which can leave one unknown in a column of the other. That fails only if the unknown bytes form a cycle.
In a model of 20,000 random pairs of runs, that happened in 0% of those with 600 unknown bytes each, 0.01% with 4,200, and 0.28% with 4,608. A width of 9,217 in place of 6,913 was no better.
The test with large records met such a cycle, since a window is a sector wider than a run. So the decoder then halves that excess, and tries again.

The journals are not synced. A power loss can drop the last half minute of them, and a bad sector in those same commits then still loses them; the first commit after the start covers them again.

**Wrong guesses.** The journal first omitted the seals. A bad seal before a repaired commit then looked like a torn write, and recovery dropped that commit.
A journal of 1/256 of the capacity made a batch of 20 sends in a store of 1 MB take 4 fsyncs, so it then also used free space, up to a segment.
That space is the cache's: with the stores of 150 kB in `DeliveryRegressionTest`, delivery within an area fell from 95% to 89%. A journal now takes 1/512, but 16 kB from a capacity of 1 MB.
The shares are back within the test's tolerance. Its radio airtime stays higher, 436 s against 428 s, because the second parity still takes 1.3% of such a store; of a relay's 8 MB it takes up to 0.5%.

| Measured in memory, with a capacity of 64 MB | One parity | Two, with journals |
|---|---|---|
| Fsyncs for each of 2,000 sends of 150 bytes | 1.028 | 1.049 |
| Bytes appended for each | 663 | 2,062 |
| Fsyncs for each batch of 50 | 2.10 | 2.73 |
| Bytes appended for each of its sends | 505 | 1,225 |
| Fsyncs for a checkpoint, as for a new contact | 2 | 3 |
| Bytes written / body, 2,500 live envelopes, 4 replaced in each of 50,000 commits | 1.170 | 1.300 |
| Space for live records in 8 MB | 7,711,376 | 7,666,260 |

With 8 MB, whose journals are smaller, a send takes 1.14 fsyncs and 2,365 bytes, and a batch of 50 takes 4.75 fsyncs.
The journals' appends reach the flash together, about twice a minute, so a busy node writes fewer pages than those bytes suggest, and a quiet one two more pages for each send.
