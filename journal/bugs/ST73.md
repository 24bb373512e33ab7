# ST73: a revived envelope's vaccine acknowledges a message that it lacks

**Found by.** Seeds 52065283 and 52067522, of 100,000 at 06868672: `vaccine: ... deletes undelivered envelope`.

**Symptom.** After damage to its sender's store, a message shows as `delivered`, and never arrives.

**Cause.** A message that joins an unsent envelope replaces it at the same address. The damage destroyed only the log entry of the replacement, beyond the parity's checkpoint.
An envelope's entry is not protected, so the node saw no rollback, and loaded the earlier version. Both messages' transmissions named that address, so the earlier version's vaccine acknowledged both.
The first guess, one of the recent changes to sealing or to the cache state, was wrong: the cause needs only bundles.

| Option | Result |
|---|---|
| Give the replacement a fresh address | A run of unused indexes hides it from the recipient |
| Protect the replacement's entry | Each compaction must keep the mark for as long as the earlier body is on disk, and the loss of one envelope becomes a restore |
| Store the envelope's digest in each transmission | A new format, and a write for every member at each join |
| **Withdraw all own envelopes after a lost entry** | No cost without damage. The channels already seal an item again if its envelope is missing |

Only the last was built. Damage that the parity or a checksum repairs loses no entry, and withdraws nothing.
A compaction can delete the damaged segment before the withdrawal is committed. It therefore records a possible rollback, so a crash in that interval has the effect of a restore.

**Tests.** `ReplacedEnvelopeDamageTest`, and `StoreDamageTest.lostEnvelopeEntryIsReportedUntilTheNextCommitAlsoAfterCompaction`.
