# Hubs

**Problem.** Gateways ran encounters with each other, and forwarded for those behind NAT. A hub was a gateway, so it saw every address; all gateways shared one key; a busy link moved about 1 GB a day in empty rounds;
and after a hub's death the slowest message waited 282 s with a second hub running, because routes aged by minutes. [Custody](gateway-custody.md) had fixed the stranded copies, and its queues, order and stored bit stay.

The options below were rejected by reasoning, unless they have a number.

## What a hub is

| Option | Why not |
|---|---|
| Encounters between the two gateways, tunnelled through the hub | Both must be online together, and phones are not |
| A program of its own | The daemon already has the store for the network file, the configuration, the service and the metrics |
| A node with a relay's code, and a queue of opaque packets for each recipient | Chosen. A gateway that listens runs the same class, and reaches it through a pipe in memory |

**The hub syncs nothing.** The origin keeps each copy until the exit has synced it, so a hub's disk only saves time, and bounds its memory. A restart changes its instance ID, and the senders then probe.
Files are deleted every 2 s, not when they empty, so that a busy queue reuses its last one. Memory has 8 bytes for each packet, by sender, so that senders take turns.

## How a sender finds out that a hub has failed

| Option | Why not |
|---|---|
| Repeat through the other hub after 10 s | A recipient that is off, or that drains an hour's backlog at 2,400 bit/s, gets everything twice or more |
| The hub reports who is connected | It needs a roster of 300 at each dial, which is 6 s at 2,400 bit/s, and it does not cover a hub that loses or drops packets |
| A probe through every hub, answered by the recipient | Chosen. One rule covers a dead, paused, cut, full or emptied hub, a lost outcome and a recipient's crash. It costs 9 probes of 53 bytes for each hub and sender while a gateway is off for a day |

The reply lists the hubs from which its sender is receiving *packets*. Any bytes would not do: a hub that confirms the recipient's own frames can still have dropped this sender's.
A late reply says nothing of other hubs, because a gateway that has just come online reaches one hub first; so it counts only when it is prompt, or the second in a row.

## Smaller decisions

- **No offers.** An envelope has about 100 bytes and an offer 8, but an offer costs a second trip through the hub, which is hours between two phones. So an envelope that reaches two gateways crosses twice.
- **Outcomes name addresses,** not packet numbers: a phone is often restarted before the outcome returns.
- **Packets have about 1 kB.** With 16 kB a sender on a fast link would block a recipient whose slow link lasts 20 s. The price is 8 copies for each pair of cipher calls.
- **Static keys seal a packet.** A handshake between two gateways needs both online. So a stolen gateway opens recorded packets, and shows their addresses; the envelopes stay sealed.
- **Noise IX with the network key as its pre-shared key.** A `--gateway-peer` has no known key, which rules out IK, and a stranger fails at one tag check, before any key agreement.
- **A file is taken from a peer that the hub does not know,** since it is signed. Otherwise the first gateway, whose code is newer than the hub's, could never connect.
- **The shared key admits nobody once the file lists keys.** Accepting either would let a thief make a new identity, and `network revoke` would end nothing.
- **A gateway that is off still gets its copies,** beside the next nearest. That needs no probe for its return, and it delivers directly if it returns in time. The 6 h are a guess.
- **The app's switch is off by default,** because it spends the owner's data and shows the phone's address.

## The three losses of the earlier custody

| Loss | Cause | Fix |
|---|---|---|
| A power loss in a compaction | The file was deleted before its items were synced elsewhere | The cache appends, syncs and then deletes |
| 30 of 2,050 when the origin was killed just after a visit | They were in the write buffer, and the link had acknowledged them | A copy in custody is synced before its record is acknowledged |
| 4,246 of a burst of 5,000 into 1 MB | The exit acknowledged, and evicted for the next arrivals | An arrival is protected until phones have taken it; a full exit refuses |

The simulator found a fourth: an exit that loses its cache files after acknowledging. Voiding acknowledgments at every restart would cost about 0.8 MB each time, and phones restart daily.
At first a gateway sent a reset only if it started with no arrival at all, which missed the loss of some files and an old disk image.

## Losses at an exit

| Option | Why not |
|---|---|
| After each restart the origins list their acknowledged addresses | Exact and stateless, but three days of addresses are about an eighth of a day's traffic for each restart, and an exit that evicts would get its evicted copies again |
| A sample of those addresses | 64 miss the loss of one file in 48 about a quarter of the time |
| A reset after a long downtime | A night without power looks like an image of the evening |
| A counter that the exit commits with each acknowledgment | A second sync for each batch |
| The cache's own synced size as that counter, and a manifest of its files | Chosen. It adds about 5 bytes to an outcome, a sync for each cache file, and one a minute while acknowledgments arrive |

Only a peer can recognize an old image, so the origin stores the last position. Three cases shaped the rest, and each has a test:

- A restored gateway that boots twice may have grown past the lost position. So the position is frozen from the load until the gateway has read it, and belongs to an epoch.
- An image can be older than an epoch in which nothing was acknowledged. So an intact restart moves the origin's claim to the new epoch, and does not clear it.
- The first version voided everything if the origin had no stored position. An origin that was restarted within a minute of its first acknowledgment then repeated 500 copies; now only an empty history does that.

Every start now sends a packet to each peer through each hub, which only a gateway without arrivals did before.

## Two devices with one code

| Option | Why not |
|---|---|
| A warning | The copies were still split |
| The hub refuses the second | Two hubs may choose differently, and the refused device's own copies never cross |
| An ID for each device | Every origin must learn and store them, and a cloned disk has the same one |
| The hub passes each packet to every connected instance | Chosen. One that returns after another was active declares a loss, and so gets the backlog |

A hub that restarts forgets which instances it has seen. So a device that stays up but offline across that restart misses what the other took meanwhile, until its own next start.

## Wrong guesses

- **A first window of 4 kB** stalled for good on links that broke after 3 kB: 120 of 400 copies. Each end's confirmations waited behind its own data, so the hub repeated a growing pile of outcomes. It now starts at one packet.
- **Resets had the lowest priority.** They then followed the outcomes of the same instance and voided them: 801,693 packets for 1.92 million copies, against 481,936 once a reset precedes any outcome. Only the saturation case showed it.
- **The proof used the shared key as an HMAC key,** which pads with zeros, so 16 and 32 zero bytes were one key. It is now a length-prefixed input.
- **A heap of 96 MB** left a hub at 249 to 296 MB resident, of which the JVM had committed 127. The rest was malloc's arenas; with one arena and two compiler threads the saturation case fell from 265 to 171 MB.
- **A full disk** stopped all forwarding, in silence, since every packet went through a file. Packets for connected gateways now fall back to 8 MB of the heap.
- **Two devices with one code** displaced each other in silence, and each acknowledged a part of the copies. An independent test found it.

## Placement

[gateway-placement.md](gateway-placement.md) has the planner.

In a replay each gateway dials one hub every 10 minutes, with the real bytes. A connection that stayed open would tie all workers to one virtual time; [replay-hub.md](replay-hub.md) has what the dials cost.

## Measurements

[The manual](../docs/gateways.md#measurements) has the results of `scripts/run-benchmark hub`. An independent test on real daemons got 3,769 of 3,769 messages once, the slowest after 12 s, with one or both hubs paused, killed or wiped, and with origin and exit killed.

**Links that last 20 s.** The source spent 200 kB of its cap on 54 kB of copies. The window's floor of 4 kB was sized for a round trip of 12 s, and a break wastes the window. It now follows the round trip.
In virtual time (43 kB, stream bytes only), the old floor took 10 links and 92 kB, one packet 14 links and 63 kB, and two packets, which are chosen, 10 links and 72 kB. On real sockets that is 255 s and 164 kB, against 284 s and 211 kB.
Of the rest, 92 kB is what the `slow` case counts without any break, estimated headers included, and most of the remainder should be the handshakes with two hubs.

**The first 22 s.** All 300 gateways start at once in one cold JVM, and each tells each other its epoch, with a key agreement. On a quiet machine, in three alternating runs:

| | Packets through one hub | CPU of the gateways, set-up included | 99th percentile |
|---|---|---|---|
| All at once (f09c5adb) | 91,000 to 101,000 | 171 to 214 s | 1.2, 1.9, 3.1 s |
| One every 2 s (fdef1ed5) | 13,000 to 14,000 | 121 to 167 s | 1.0, 1.2, 2.7 s |

The ranges of the delay overlap, so those packets are not its main cause. Without any of them an overloaded machine still gave 3.6 s (11.6 s with them), which leaves the cold JVM.
The pacing stays because it also follows each restart of a hub. Its price is that the hubs take 0.55 of a core in place of 0.42 for the first 10 minutes, and that the last of 300 peers hears of a loss that late.

**Saturation.** The hub's roofline is two cipher calls, a write and a read for a packet of 8 copies and for its outcomes. In those six runs it was 240,000 to 331,000 copies for each CPU second, of which the JDK's ChaCha20-Poly1305 is three quarters.
The hub reached 40 to 52% of that, its warm-up included. The rest was not profiled, since the region needs 3.5 copies a second.

**The gateways' keys.** A gateway's code opens its zone and the adjoining ones. On six full-size maps the 20 planned gateways' zones have 25 to 27% of the workers, and with the adjoining ones 87 to 97%.
So relays with all 20 codes are close to `every_zone`; two gateways at a tenth of the size gave 0.57 for tracking, against 0.77. A box that never moves needs only its own zone's key, but no such code exists yet.

| Requirement | Benchmark case | Test in virtual time, unless named |
|---|---|---|
| The rate, the delay and the hub's memory | `steady`, `saturation` | |
| A hub is killed, paused, cut off or emptied | `faults` | `HubFailureTest` |
| A day's backlog, by deadline and within the cap | `backlog` | `CustodyTest`, `DataBudgetTest` |
| An idle link; 2,400 bit/s; links of 20 s | `idle`, `slow`, `short` | `HubFailureTest` |
| A revoked gateway, a stranger, a malformed frame | `load` | `AdmissionTest` |
| A flood starves nobody and fills no disk | `load` | `HubFailureTest` |
| The app | | `UplinkTest`, with a real hub daemon |
