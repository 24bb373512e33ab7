# Matching an offer against the store

## Problem

P4 makes an offer's entries salted, one-way hashes. In 0.4.0 each offer had its own salt, so its receiver hashed the whole store for each.
That was 37% of a replay of `highlands` 0.02, and 57% on a full-size worker on day 4, where a phone holds over 100,000 copies.
The goal was a cost that follows the entries, not the store. **One pass a round remains.**

## Why no index avoids the pass

Suppose that a receiver could find an entry by reading a small part of a structure that it built before the link. A zone-key holder can build the same structure over random addresses,
and note which part each entry leads to. That part depends only on the address, so it is a stable label of the entry. With n entries, a lookup saves work only if there are far more than n parts,
and then two offers with common envelopes share far more labels than chance gives. The structure cannot be secret, because every resident must read every other's offers.
So under P4 a round reads every address that it might match. What can change is how often, how fast, and which addresses the sender promises not to offer.

| Option | Result | Kept |
|---|---|---|
| A keyed permutation of 32-bit prefixes | -34% CPU in 0.4.0, but the receiver inverts it | No: P4 |
| One salt for an hour or a zone, or one chosen by the receiver, with a stored table | Two offers under it share their entries | No: P4 |
| Offers labelled by zone and expiry hour | Held entries alone touch 44% of the store, and the labels are linkable | No |
| A round limited to a random slice of the addresses | Unlinkable, and fine for samples of old copies. But new and heavy copies must all be offered, and lie in every slice | Not built |
| 14 bits of a universal hash in each entry, as a filter before the cipher | Still a pass. Eight offers of an envelope would give its address for about 2^40 operations (by reasoning), and it saves 1.6 ns an address | Not built |
| The receiver tests only its heavy or recent copies | Each miss costs 150 bytes of airtime instead of 5. Missing 1% of the held entries adds 7% to the copies sent | Not built |
| One salt a round; the pass builds a hash table, and each offer is then a lookup | Below | Yes |
| The query shares that pass | Below | Yes |

## The design

A side has one salt a round. A query or an announcement has the top bits of an address's hash, and an offer the low 32, so the lists are independent.
The sender lists an address once a round, and gives a repeated candidate the earlier answer. That also spares the second offer of a sample's copies in a pass over the whole store.

This section describes 0.5.0; [the last](#release-060) has the changes since. The receiver's table is chained, with 5 to 6 bytes an address. An insertion has no branch, and a search advances all chains of an offer together. A candidate is confirmed by hashing its address.
Vaccines remove copies during a round and move others, so each index logs its last 256 removals, and the table adds the changed slots. The prototype skipped that, and missed moved copies.
The first version took the bucket from the value itself. The peer knows the salt, so it could have sent copies that fill one chain, and exhausted the heap with one offer. A secret multiplier now selects the bucket.
A thread keeps at most four tables, and rebuilds one that another link has taken. So 32 links cost bounded memory, and no result depends on the cache.

A query used to test at most 24,576 copies of each label. It now tests all, so a full query to a holder of 65,000 copies for its zones has one false match.

## The hash

Nanoseconds an address in batches of 256, with the copying; the best of several hundred passes over 65,536 addresses, AMD EPYC (Zen 4), JDK 17.

| Function | C2 | C2 without vector AES (`-XX:UseAVX=2`) | C1 |
|---|---|---|---|
| AES, the JDK | 1.7 (cipher 0.7) | 6 to 9 (5) | 85 |
| AES, Conscrypt | 3.6 (2.4) | 4.0 | 4.7; 10 with a buffer call for each word |
| SipHash-1-3, BouncyCastle | 14 to 18 | 14 to 16 | 41 to 60 |

AES stays. SipHash wins only under C1 with the JDK's AES, which no device runs: Android's default provider is Conscrypt. A replay uses Conscrypt for large arrays where the processor lacks vector AES.

## Roofline and result

For each address the pass needs the cipher and its copies (1.7 ns), an insertion and a filter probe (about 1 ns each), and 8 bytes from memory. That is 0.3 ms for two phones of 40,000 entries.
On a machine with a load of 70 it took 0.57 ms: **7% of a replay of `highlands` 0.02, and 9% of `survey` 0.05,** on day 4, and 12% on a full-size worker. A free pass could gain no more than that.

| A repeated encounter of a phone with 532,000 copies, C1, same machine | CPU, ms |
|---|---|
| 0.4.0 (another machine) | 351 |
| One salt a round | 184 |
| Also the query in that pass, and announcements matched page by page | 92 to 109 |
| The same with Conscrypt as the default provider | 36 to 39 |

**Wrong guesses.** I expected that only a bounded pass could reach 100 ms under C1. Half of the 184 ms was the query and the whole announcement, whose every false filter match searched 88 pages.
And I expected the pass to dominate large stores. They also offer more entries, so its share grew little. [encounter-cost.md](encounter-cost.md) has the rest of the profile.

## Release 0.6.0

The pass and the entries were 36% of the encounters' CPU time on `survey` 0.02 with `--load 3`, and 43% at full size. The goal was to halve that. **It was missed by far.**

A round there hashes 92,000 addresses, 31% of them vaccines, and offers 4,900 entries in 9 offers. With every core busy, an instruction takes about 0.25 ns and a cache miss 12 to 17, although misses overlap.
So the pass is bound by instructions: 2.1 ns an address for AES and its copies (4.7 without vector AES), and 2 for an insertion. An entry is bound by its misses, and needs at least one for the attributes on each side, and two in the table.
That is 0.38 ms for the pass and 0.3 for the entries of one side, where 0.5.0 took 0.53 and 1.6.

Samples of 10 ms from 72 to 82 h, at a load of 40 to 80. The first four rows are a concurrent pair with 17,400 and 17,600 samples, whose ciphers took 1,210 and 1,140.

| Change | Code | Before | After |
|---|---|---|---|
| An extended query has the offers' bits, so it is 1,024 lookups, not a filter test for each copy | The pass | 1,590 | 1,180 |
| A link holds the rest of a 24-bit value, so a match reads no address; twice the buckets | Searching the table, and loading the attributes | 1,270 | about 1,000 |
| Offered values and their answers in one array, which is prefetched | Listing an address once | 430 | 190 |
| [Compact offers](offer-encoding.md), a cost | Encoding and decoding | 270 | 600 |
| A bit for each unmoved slot replaces the comparison of its address. Other runs, with a quarter fewer entries after | Finding a candidate's slot | 690 | about 190 |
| Compact copies, a cost | Encoding and decoding | 0 | 150 |

An index now logs a thirty-second to a sixty-fourth of its size in removals, not 256. At full size, passes in the middle of a round were 3.5% of the CPU time, most likely because one offer's vaccines overflowed the log. Here they went from 0.3% to under 0.2%; the gain at full size is not measured.
A table takes 6 to 8 bytes an address, from 5 to 6.

**Timed alternately,** three times each without a warm-up, on an otherwise idle machine of 32 AMD EPYC cores: 5e5add6e, and that commit with only these changes and those of the encoding, before the checks of [OF1](bugs/OF1.md).
The input is `survey` 0.05, seed 11, to 60 h, with the first 36 h scored and `--hardware android`.

| | Before | After |
|---|---|---|
| CPU for an encounter, ms | 5.18; 4.94; 4.38 | 5.03; 4.69; 4.36 |
| Airtime, s a day | 111.3 | 105.1 |
| Offers; copies, MB | 2,631; 9,093 | 1,827; 8,947 |
| Within 24 h; by the end, % | 60.95; 77.27 | 61.05; 77.26 |

The pairs' ratios are 0.97, 0.95 and 1.00, and the runs of one commit differ by more, so **no gain in CPU time is established.** The shorter records take back about half of what the matching saves.

| What failed | Result |
|---|---|
| All 26 bits in a link, and a bit that says whether its chain goes on | An insertion took 2.9 ns, not 1.9. The first version, which had both, was 16% slower than 0.5.0 in this part |
| A search that compacts its lists with a store for each step | 19 ns a step, against 12 with a bit mask for 64 chains |
| Two bits in the query's filter; a filter of bytes; constant shifts | All take 1.2 to 1.5 ns a copy |
| Half or twice the buckets | A search takes 80 or 58 ns an entry, not 66, and the pass 6.2 or 7.3 an address, not 6.4 |
| Batches of 128 to 1,024 blocks; prefetching the next page; a multiplication in place of the shifts | No change |
| Writing each block with `putLong` | 0.3 ns less with C2, but twice the time without an optimizing compiler, as [above](#the-hash). Not kept |
| No table when the offers are few (by calculation) | A scan for each offer is cheaper only up to two offers, and 96% of rounds have four or more |
| No vaccines in the pass; the sender names the wanted addresses instead (by calculation) | 2% less CPU time, for 2% more bytes and a round trip |

**The wrong guess** was that fewer misses in the table would decide. Each instruction added to the insertion runs 92,000 times a round, and each one saved in a search 4,900 times.
