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

The receiver's table is chained, with 5 to 6 bytes an address. An insertion has no branch, and a search advances all chains of an offer together. A candidate is confirmed by hashing its address.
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
