# GR181: three violations in 106,000 simulator seeds

**Found by.** 100,000 default seeds from 51000000, and 1,500 each of `restores`, `extended`, `dense` and `alarms`, at 26906dd0. Each seed reproduces only at that commit.

## Unsent handshakes fill a small store

**Symptom.** In 51055293 and 51067171, a phone with a store of 32 kB takes no message.

**Cause.** No eviction takes an unsent envelope. Each start, timer and search repeated a first handshake's message at a further index, and no peer took envelopes for those zones.
The phones held 34 and 27 unsent envelopes, of which 25 each were such repeats. [GR180](GR180.md) had fixed this only for resets and pair handshakes, which draw their indexes.

| Option | Result |
|---|---|
| Withdraw all earlier unsent repeats | A busy recipient tests only two indexes of an epoch, and would miss the latest |
| Skip a repeat while one is unsent | The unsent one can state an outdated zone |
| Seal the repeat at the unsent one's address | A peer can hold that address without having acknowledged it |
| Let a received message evict unsent envelopes without an item | The store does not record which those are |
| **Withdraw them, except the first of the current epoch** | At most two for each handshake and zone. The chain's counts give the addresses, so it needs no state |

Only the last was built. Those two, and the searches of a reset, still stay until they expire; searches stop at a quarter of the store.

**Test.** `UnsentHandshakeTest`: 67 envelopes for one zone before, and at most 2 now.

## The checker expected an addition that no disk had

**Symptom.** In 51085095, a list lacks a member that its owner had added.

**Cause.** The owner removed the member, added it again, and restored a backup from before both. No other device had the addition. The backup listed the member, and the checker took that for the addition.
A witness without a channel to the owner still held the Remove, and returned it four days later. Without the addition, every node has the same state and the Remove must apply, so the product is right.

**Fix.** For an addition without a witness, the checker reads all phones' facts. If they end the membership, it expects that end once its holder reaches the creator.
It merges those facts by the product's own rules, so only the directed test shows an error of the rules in this case. The count of exemptions in this seed is unchanged.

**Test.** `RestoredCreatorRosterTest.lateRemovalAppliesAlsoIfTheAdditionAfterItIsLostFromEveryDisk` runs both histories.
