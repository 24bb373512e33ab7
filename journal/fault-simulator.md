# The fault simulator

## Problem

The promises fail only under combinations of faults that nobody writes a test for. The target was
100,000 runs with 1,000,000 crashes, in minutes.

## Decisions

- **Many short runs.** Three or four nodes, stores of 32 to 100 KB, and 28 steps. Segments of 2 to 4 KB
  make compaction frequent: a run deletes about 12 files and has about 14 crashes.
- **Each run enables a random subset of the fault kinds.** Damage and restores exempt messages from
  some checks, so with every fault in every run little would be checked.
- **P2 is judged on the files.** The checker opens an image of the disk after each restart, and
  counts a handoff step only once it is durable.
- **Bugs are planted in a temporary copy of one source file,** so the product has no bug switches.

## What went wrong

| Observation | Cause and change |
|---|---|
| 0 evictions in the first 200 runs | No store filled up. A flooding peer now fills one in about a sixth of the runs; that found a commit refused halfway (`store-segment-log.md`). |
| A planted adjustment of the last copy was caught in 0 of 300 runs | No phone had a travel history, so none passed on all its copies. Phones now state trips. The CI test requires every counter to be positive. |
| A planted skipped fsync was never reported as P1 | The count check failed first. It now reports after the outbox check. |
| 64 liveness failures in the first 5,000 runs | Partly real (`clock-confirmation.md`). The others were limits that the checker now models and the docs state: a message created in the second of a restore, or before a restore under a wrong clock has finished, and a backup that predates the contact's first reply. The deadline also moved from 24 hours to the message's expiry, since a handshake floor may be two days ahead. |

The first 100,000 runs had 10 failures. Two were a failed fsync during recovery (`store-segment-log.md`),
and two were errors in the simulator's own model. Six were handshake bugs after a restore:

- **Five:** the reply to the first handshake arrived after a recovery had completed, and moved the sender
  back to keys that its contact had ended. The channel was dead in one direction for good. A completed
  recovery now cancels the first handshake.
- **One:** a restored node answered a recovery that its lost disk had answered too, because the repeat
  carried a new sealing time. The two sides held different keys for one session. Message 1 now carries
  its start time, and the later of two crossed recoveries wins.

The next 100,000 had one more error in the model, and one bug: a repeat of message 1 that was sealed under a
clock 15 hours ahead passed the time floor after its handshake had completed, and got a second answer with
new keys. A session with a final chain is now never answered again.

One failure in the third 100,000 is not fixed. A handshake sealed 22 hours ahead arrived after the handshake
of a second restore, and won. Only clocks order two handshakes from one restored image, so it became a stated
limit, and the liveness check exempts a node that was restored twice and has had a clock ahead. Seven more
failures came from a new check that was too strict: the owner's own data had filled a 32 KB store.

The fourth 100,000 found a breach of P3 in code that was minutes old: closing an encounter delivered carried
envelopes by the time of its last frame, so after a pause or a clock jump it could deliver late.

## Exemptions that were too broad

A review of the checkers found that changes made to silence failures had exempted more than the stated
limits. The tightened checks pass seeds 1 to 15,000 with no change to the product.

| Finding | Change |
|---|---|
| A restore of a node whose clock had ever been wrong exempted every later message to it from the liveness, inbox-loss and duplicate checks (3a85e3a). Only the final probes were still checked for liveness. | Only messages created up to the restore time by the node's own clock are exempt, and only from liveness. |
| Two restores exempted both directions of the node's channels, even if its clock was ahead only before the first (a639e96). | The clock must be ahead between the restores, and only messages to that node are exempt. |
| Rescaling was exempt by a duplicated condition, and its result was unchecked (069cffb). | The result must be within 1 to 255. |
| A refused send failed the run only if a stranger's envelope remained (a639e96). | An own envelope that another device took fails it too. |

The first version of the rescaling check failed 6 of 5,000 runs, first at seed 1174. The checker sums counts
by address, and a store can hold several envelopes with one address, so the bound is now 255 for each of
them. The check skips damaged disks, and envelopes created in the same commit.

Seeds 400,001 to 500,000 then had two failures. Each also fails with the checkers from before
the tightening.

- **429325:** `NodeClock.update` makes a first trusted time revocable only while the store reports a
  possible rollback. With the wall clock at the epoch, the node first commits a never-trusted clock record,
  which ends that report. Fixed: the record now keeps the fact that it replaced a damaged one.
- **488858:** the message's creation time is the sender's confirmed time, 2 seconds after the recipient's
  restore time. `Message.senderClockAhead` compares only the wall clock. Still open.

## Mutations that the checks missed

An independent review planted bugs that passed every seed: a `receive` that dropped half of the messages,
ignored receipts, and a restore that expired the whole outbox. The checks now require that delivered
messages are handed out, that new messages get receipts, and that a backup's messages stay and arrive.
They also probe damaged nodes, and exempt a duplicate only if the clocks' error explains it.

With those checks, 100,000 runs had 12 failures. One was the discarded segment copy
(`store-segment-log.md`). Two were a restore that finished in `receive` without a commit, so that a crash
repeated it later and refused newer messages. Nine were stated limits that the new checks did not model.

## With link classes and cache copies

Porting the simulator and writing the differential test found these faults. A run now takes about three
times as long, mostly for signatures and the fixes before each link.

| Found by | Fault | Fix |
|---|---|---|
| Vaccine check, 1 seed in 2,500 | A direct delivery named an index of the early chain, and the recipient vaccinated that index of the final chain: a later message would have been deleted and shown as delivered | Name only envelopes of the offered chain |
| Cache damage, 18 in 1,500 | An item with a damaged first byte was sent, and the peer ended each such link | Check the length on reading; verify before compacting |
| Private travel, 5 in 1,500 | A power loss brought the deleted cache files back | Sync the directory before the new zone is staged |
| Reading | A failed commit kept the new fix with the old zone; a failed deletion left the cap's account; segment numbers were reused under an old state file | Each fixed in place |
| Differential test | Private counted copies shrank the space of the local label | Cap the local budget by what is guaranteed |
| Differential test | A drained airtime budget outlasted a stay that lapsed | Reset it then too |

Two weaknesses remain. While a phone has no fix, its airtime budget is not reset, or the owner's limit
would never apply, so a peer that drains it can recognize the phone elsewhere. And a gap of 30 minutes
between two fixes in one zone ends the stay only if an encounter falls in it.

No handoff gives away a last copy any more, so the planted bug that adjusted one was replaced by an
adjustment beyond the bound.

## With groups, gateways and keys

The first seeds 1 to 3,000 with rosters and recovery by generations (a14871c) had 197 violations, all among the 1,200 conversation runs.

| Seeds | Fault | Change |
|---|---|---|
| 618, 896 | Both ends of a channel were restored, and no later message arrived | A reset that no peer takes moves to another address |
| 387, 416 | Two introductions of one pair in opposite order left no channel | Crossed introductions connect |
| 1946, 2227 | The start of a stay was saved without a sync. After a power loss a gateway began another stay, and its copies became private, which a gateway link never sees | That save is synced |
| 367 | The checker took a member that had seen neither an addition nor its removal for one that knew of the removal | Until the rosters converge, only the creator counts as knowing |
| 258, 1636 | The checker declared convergence before a group was accepted, or before it had checked the members of new channels | It waits for both |

**Offers left the P4 check.** Commit 96c3736 replaced the salted values of an offer by address prefixes, and checked queries instead.
That is less strict: two offers of an unchanged store now share their entries. A peer that gets an offer can also fetch those envelopes,
so what remains to check is that only a proved worker gets one. That check listed forbidden records and lacked queries; it now lists the allowed ones.
The salted offers of direct delivery had never been compared, and now are. Release 0.4.0 salts offers and checks them again: [K94](bugs/K94.md).

**Planted bugs that showed nothing.** A skipped directory sync after private travel, a missing deduplication table, and a default weight of 0
each passed every seed tried. They were replaced by a skipped erasure, the removal of both duplicate checks, and a state that only a close saves.
The first and the last show in about 1 seed of 1,000, so those two checks are weak.

**The replay keeps its own device.** Its disk shares envelopes outside the heap, and this one tears, damages and copies files. The two were not merged.

Before rosters and the new key rules (dd571bd), 150 of seeds 1 to 400 failed, mostly the checks `roster` (49), `keys` (37) and `conversation` (27).

## The search before release 0.3.0

**Gateways.** Seeds 196, 388, 588 and 927 stalled because a restart began a new stay at a gateway, whose copies then became private. A real gateway has a stated
position, so the simulated ones are now stationary. But a real one had a smaller form of the fault: a copy whose label was not saved, or was lost with the
state file, loaded as private and never crossed. A stationary courier now loads it as local. The planted bug for `forwarding` removes that fallback too, and shows in 19 of 4,000 seeds.

**Rate.** Batches of 15,000 new seeds, each on the newest commit, had 27, 9, 1, 5, 4, 0, 2, 0, 4, 5, 5, 1 and 0 violations, all of the kind `conversation`.
The last five ran only that kind. Most needed a restore, a block or a leave, and a second rare event. Among the product's faults were:

| Seeds | Fault |
|---|---|
| 148567 | A restored member took an old invitation's roster for complete, and a replaced phone read its message |
| 160835 | A restored member repeated a pair handshake from a carrier's copy, and showed a message twice |
| 415 | Two members that were also introduced both showed `established`, and nothing arrived |
| 104218, 107745 | A member that was added again got only its own entry; a leave before the member's entry never reached the creator |
| 115428, 127326 | An introduction was lost at a restored node; a contact that was silent for a week got no invitation |

**Corrections of the model.** Each of these expected something that no node could know, or that the protocol does not do on purpose:

| Seeds | The model now |
|---|---|
| 1275, 7235 | Lets a restored author wait its 24 h for a member that cannot answer, counts that, and then allows 3 round trips |
| 8228, 3966 | Restores a backup's blocks, and expects no team to connect the next device of a blocked worker |
| 645 | Expects no removal from a block and an unblock by a creator whose restored roster lacked the worker |
| 111225 | Does not take a member for an outsider whose addition the creator's restore has lost |
| 232746 | Does not require a member's message to reach a worker whose removal and new addition are both on their way |
| 150158, 257607 | Follows a worker's second contact name, and a creator that was never told of a replacement |
| 254277 | Handles a disk fault in the reload that a read starts |

Seeds 152665 and 257298 were first taken for such errors too. The product could be fixed, so both changes were taken back.
The earlier exemption for seed 367 is sound, and is now narrower: a witness of a removal knows it, whatever its node lists.

## Second invitations, trips and power-offs

The kind `extended` has its own seeds, so the others kept their histories. Its first 1,600 runs had 38 violations.

| Cause | Outcome |
|---|---|
| Receipts went to only one of a traveller's zones | [GR39](bugs/GR39.md) |
| The model returned a phone to its first site after a long stay had moved its home | It now returns to the node's home zone |
| An unblock's handshake crossed a second invitation, and both ends kept different sessions | Fixed with the reconnections |
| A restored creator blocked and unblocked a member of a lost team | [GR50](bugs/GR50.md) |
| A team's message did not shorten the search for a member | [GR51](bugs/GR51.md) |
| A pair handshake is sealed in the same second as the last packet of the old session, and is taken for a stale one | Its repeat is accepted. After nightly power-offs, that timer exceeds the deadline |
| An introduction, a roster or a block names a home that the contact has since left | The search finds it after 3 days, or after at most 6 h if a message is pending |

The last two only delay a channel, but the deadline of 8 round trips was not extended for them. With a deadline of 150, each of the 12 such runs that were tried converged, within 74.

## A denser search

Three runs of 100,000 seeds each found new causes, at 9 core-hours a run, and 7 of the last 8 violations needed a restore. The kind `dense` always restores, and a step is an action in 56% of the draws, not 34%.
A run has about 14 restores and costs up to twice as much.

| Seeds | Code | Violations |
|---|---|---|
| 3,001 | Before [GR156](bugs/GR156.md) and [GR157](bugs/GR157.md) | 2, with the symptoms of the false gap and of GR156: eight times the rate of the default seeds |
| 9,501 | After them | 1, an error of the checker |

**A roster that agreed by chance.** In 3000000010337, and in 3000000000019 at 06d61e56, every disk had lost a member's last addition, and the restored creator listed the member by its first one.
The checker recorded that as the expected roster while another phone still held the Leave or the Remove in between, which then rightly arrived. Convergence now also requires that
each peer of a restored creator has returned all its facts of the group. That is a new check, and no exemption.
It found a fault in 3000000030574 at fc9bb96e: a member returned its Remove before the restored creator's request had reached it, the catch-up stopped asking it, and the later Bind never returned.
The member went on showing the list as active. A creator that catches up now asks each device that sends it the header (`RestoredCreatorRosterTest.memberThatReturnsItsRemovalIsStillAskedForTheAdditionAfterIt`).

**The alarms' reserve** failed 3 of 1,500 storage seeds: its 4 kB had to fit in the same commit as the send, and took a quarter of the smallest store. It now needs only space in the store, and at most an eighth of it.

**Damage that the parity does not repair** has become rare in the simulator. A trial deleted the parity with half of the damaged regions. Its failures are two documented outcomes that the checks do not model:
a sent message whose contact's record is lost has no recipient's name, and a contact whose device's record is lost refuses a send. Modelling them needs two exemptions, so they stay violations, in a kind of their own, `damage` ([ST71](bugs/ST71.md)).
That kind makes every parity file unreadable, because a running node would otherwise write a new one from its memory. A second trial also found [ST72](bugs/ST72.md).
