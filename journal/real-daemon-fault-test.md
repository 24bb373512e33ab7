# Checking real daemons

## Problem

The simulator runs `Node` on a simulated disk, with checkers that use the product's own types. It cannot show that the daemon calls fsync, that
the API answers after it, or that a real full disk behaves like the model. The check had to come from the documents and share no code.

## Counts for P2

| Option | Verdict |
|---|---|
| Counters in `status` | Totals only: a lost handoff and a doubled one cancel |
| Parse the store files in Python | Gives counts after a crash, but not which handoff changed them |
| Log the listener's steps with their stated change | Trusts the arithmetic under test, and names envelopes by address, which a restored node reuses |
| Log each staged count by digest, its cause, commits, and the counts at each load | Chosen. The checker computes differences itself, and each load tests the log against the disk |

## No coordinator

The API is loopback-only and a power loss ends every program on a machine. Each node therefore has its own runner, which derives peers and partitions
from the seed and the clock and resumes from its record. The local run starts the same runners. A forwarder adds 30 ms, and most kills wait for a
handoff step in the audit log; about one handoff in ten then ends early.

Contacts never meet during faults, or direct delivery would bypass the carriers. They do meet in the calm phase, because spray-and-wait alone promises
no delivery. That could hide lost envelopes, so the P2 checks follow every envelope separately.

## Planted bugs

The substitutions of `scripts/check-planted-bugs`, compiled into a jar; 6 daemons and 40 s of faults each.

| Bug | Violations |
|---|---|
| `send` answers before the commit | 1,127 `outbox_loss`, 215 `undelivered`, 50 `count` |
| Subtraction before the acknowledgment | 458 `handoff_order`, 310 `handoff_bound` |
| Acknowledgment before the commit | 154 `handoff_order`, 143 `handoff_bound` |
| Deduplication outside the commit | 19 `duplicate` |
| No expiry check | 76 `late` |
| Adjustment of a single copy in custody | **0 at first**; then 27 `last_copy` |

The first checker only asked whether some node still held each envelope at the end, and with 32 copies one always did. It now also judges each
handoff in which the giver kept nothing.

## Faults found in Driftpost

The default plan passed at once. Two variations failed `undelivered`; both passed with the same options after the fix.

1. `--set privacy_delay_seconds=14400`, 62 messages on one channel. A node that started on a full disk postponed each channel for 10 minutes before
   it listed the channel for direct delivery. After space was freed, two contacts stayed in range for 40 s and exchanged nothing. Channels on which
   the other side could speak first recovered, which hid it elsewhere.
2. `--phone-storage-bytes 300000 --sends-per-second 8`, 216 messages. Own envelopes had no quota and were never evicted, even after their receipt.
   They filled the store until it took neither messages nor receipts, with no warning, and would have stayed for 72 h. The owner's data now evicts
   own envelopes that another device has taken, as the last resort. Evicting those that never left would let a new send undo an acknowledged one.

## Clock skew

Equal clocks hid a duplicate. With constant offsets of 0 to 30 s, 8 daemons and 4 restores, `receive` handed out 10 messages twice: a fast
sender's message looked newer than the restore. `receive` now holds a message until its creation time (`rekeying.md`), and the same plan repeats none.

| Way to skew a clock | Verdict |
|---|---|
| `date -s` | Also moves the record's times, and needs one machine per daemon |
| `PUT /v1/clock` | The offset is uncertain by the call's latency, and the node takes it as the owner's confirmation |
| Write `clock-override` before the start | Chosen. Exact to the 10 ms of `/proc/uptime`, for which the checker allows 20 ms |

Offsets are never negative, because a node uses its confirmed time while the wall clock is a little behind it.

## 507 or 409 on a full disk

On a full ext4 volume under load, 982 sends failed with 507 and 286 with 409. An idle daemon gave one 507, which deletes the reserve file, and then
only 409. Of the 982, 309 came from stores near their cap, which have no reserve, and 125 followed a second fill that took the freed reserve.
The other 548 are unexplained: eight daemons on local ext4 images did not reproduce them, nor did a fill that races with the daemon. In a later
run, samples taken during the 507s showed no reserve file and no free block, so the freed space had gone; where it went is not known. Both answers
are errors, as P1 requires, and the API page describes both.

## The length of the calm phase

A run with a calm phase of 10 s reported 203 violations, all on one node that was killed 0.6 s into it. The forwarders pass on no ICMP errors, so
its peers would have waited for the link's timeout of about 10 s. No kill now starts in the calm phase, and the tool refuses one under 15 s.

## With enrollment, vaccines and cache copies

- Enrolled phones in different zones do not link, and 612 messages stayed undelivered until the calm phase gathered all phones in one zone.
- The check that `receive` waits for a message's creation time went with that rule. So did the exemptions for a repeat and for a silent loss after a restore.
- With skewed clocks, 5 messages written up to 10 s after a restore came back as refused, since the recipient can only bound the sender's lead. The checker
  accepts a refusal until the sender has learned of the restore. One run before the new router had 1 restore, and one after it 2; both pass these checks.
- The cap now applies to each label, and the log has only their sum, so the check for one cap on all nodes is gone.
- One `false_vaccine` was the checker's fault: a seal that was lost before its commit leaves its address to a later packet. It now counts only committed seals.
- Two `daemon` violations (status 129) came from a run whose shell had exited: the paused daemons of an orphaned process group get SIGHUP.

## With weighted replication

`fault_test.py plan --node-count 15 --seed 8 --fault-seconds 300 --calm-seconds 90`, on 15 machines, all of which lose power at once five times.
The first run, of 93e8393 with 11 restores, had 126 violations:

| Finding | Cause | Fix |
|---|---|---|
| 114 listings of a message out of order | A sender's streams, one per restore, ranked in the order in which the recipient learned of them | 0fdb48a |
| A daemon did not start on a full disk | The status listed conversations, whose probe for free space compacted the log | 9949dd2 |
| 3 addresses used twice | A restore rolled back the counter of the recovery chain | 30cec95, in part. Always waiting for the next day would close it, and delay every recovery |
| The checker could not parse one audit log, which we reordered in a copy to see the rest | Labels were merged before the loaded counts were reported | ec3e8ee |

The second run, of 30cec95, had no violation, but only 5 restores. Not diagnosed: in a unit test with four unanswered restores of one
sender, the newest message was not delivered when it was fetched before the others.

## The run of release 0.2.0

A run of commit 30cec95 on 15 one-core virtual machines (AMD EPYC, ext4; `plan --node-count 15 --seed 8 --fault-seconds 300 --calm-seconds 90`) had
**no violation**, in 483 kills, 75 power losses, 58 full disks, 5 restores and 5,320 acknowledged sends. It has no groups, gateways or key rotations,
and did not reach the known reuse of an address after a restore. As a control, a build of 0.1.0 without fsync had 996 violations.

## With teams, lists, gateways and key rotations

Ten runs on one machine, on successive commits up to 99ac61a2. Eight had no violation, four of them only after the checks were relaxed: repeated
handshakes and restored nodes may reuse the address of a packet that is no message, and messages need not arrive from a removed member, from a restored
member that leaves, or from a list's owner before its restore. The last, of 9 daemons, had 196 kills, 25 full disks, 3 restores,
3 rotations and 1,785 acknowledged sends. Both findings need clocks that differ between a team's members.

| Finding | Cause | Fix |
|---|---|---|
| A leaver's last 4 messages never arrived | Their time was compared with the recipient's clock | a003e942 |
| A team message was `delivered` and never shown | A restored author reused a lost message's position | 7cefb5bc, unless the member has deleted the lost message |

The test was not repeated after the second fix, and has not run on separate machines or with power loss for this release.

## Contacts that stay `connecting`

One long run showed two nodes that were never restored as `connecting` for 78 s. Its records were not kept, so I measured every such span in a new run
(9 daemons, `--zone-count 2 --seed 3 --fault-seconds 180 --calm-seconds 90`: 165 kills, 16 full disks, 4 restores, no violation).

| Pairs | Longest span |
|---|---|
| Never restored | 32 s, all in the first minute |
| A restored node, with a carrier to its contact | 90 s |
| A restored node whose zone has only its contacts | 126 s, until the calm phase |

The plan keeps contacts apart in the fault phase, and a node is up for about 6 s at a time, so a handshake waits for carriers. Every pair was connected within 3 s of the start of the calm phase.
That explains a span of 78 s in the fault phase. One in the calm phase would be a stall like the two of [GR155](bugs/GR155.md), of which one needs no restore but a block, which this test does not make.
The figure `max_connecting_seconds_in_calm_phase` now tells the two apart.

## Release 0.5.0 with real power losses

`fault_test.py plan --node-count 12 --fault-seconds 300 --calm-seconds 90`, on 12 one-core virtual machines, with teams, lists, two gateways and three key rotations.
All machines lost power at once five times, which drops the unsynced writes, and two halves were partitioned for 70 s, across one of those losses.

| Commit, seed | Power losses; while serving | Kills | Pauses | Full disks | Restores | Acknowledged sends | Violations |
|---|---|---|---|---|---|---|---|
| 26906dd0, 51 | 60; 43 | 333 | 48 | 29 | 4 | 2,850 | 0 |
| 06868672, 52 | 60; 48 | 356 | 39 | 42 | 5 | 3,239 | 0 |

The first attempt failed in its set-up: the plan's operator's directory is a copy on each machine, and a copy now enrolls nobody until `network confirm`. The runner now confirms its own copy.
These runs have no hub daemon and no office, and precede the fix of [ST73](bugs/ST73.md).
