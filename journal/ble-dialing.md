# When a phone dials over BLE

**Problem.** Three faults shared one schedule.

- The peer table never expired, and the least recently tried token was dialed first. Advertising the same 20 tokens at two sites linked 43 of 50 phones a day later, with no key.
- A phone among idle neighbours was awake 12-15% of the time, day and night.
- From Android 13 a connection ends an advertisement that has a duration. With that rule in the simulated radio, a relay reached 6% of a passing team of ten.

All figures are from `BleMeasurement`; no phone was available.

## History

Expiring entries after 6 minutes leaves the dial budget, which took 16 minutes to refill and which a peer can drain and read. So the table and the budget are erased with
the phone's own token. `DialPrivacyTest` compares the dials of phones with different histories, and failed when the reset of the table, of the budget or of the resting dial was removed.

## Idle neighbours

Tokens are unlinkable, so a neighbour that has changed its token looks like a traveller who has just arrived.

| Option | Verdict |
|---|---|
| Lengthen revisits to a token that moved nothing | Not built. Each rotation starts afresh, and the schedule would depend on the store |
| One small budget for all dials | Not built. Idle neighbours spend it before the traveller comes |
| Dial when the number of tokens in range grows | Not built. It needs no new disclosure, but misses a swap, and fires on every neighbour at the edge of range |
| Rotate all tokens at the same time | Not built. With clocks 2 minutes apart, the phase identifies a phone |
| **An "active" bit in the token** | A new encounter needs one of the two to have moved, and that phone knows it from its own sensor |

The bit discloses that a phone moves or has its screen on. That is a present state, not a history, and signal strength shows most of it; its effect on tracking is not
measured. The screen counts so that two people at one table need not wait minutes. Any use of the phone sets it, since "the chat is open" would mark a send.

Awake share of each of 10 resting phones, step by step:

| Change | Awake |
|---|---|
| Before | 12% |
| One dial for each token between resting phones | 3.6% |
| Idle timeout of 1.25 s. At 2 s it tied with the first unprompted round, which doubled each visit | 1.8% |
| The same on an enrolled network; beside a full relay | 2.2%; 2.8% |
| A dial under 70% of the tokens | 1.6%; 2.0% |

The cost falls on active phones: one among 10 active phones is awake 18% of the time, since each token brings a new burst of 4 dials. Two resting phones meet every
few minutes instead of every 30 s.

Only the active phone has to find the other, so it alone scans at 25% instead of 5%. The median time to an encounter fell from 6.6 s to 3.1 s, and the 95th percentile from 11.9 s to 5.5 s.

## A team at a relay

Resuming the advertisement after each connection restored 97%, but only with an empty relay. A full block log streams for 35 s. Share of ten phones that upload in 30 s:

| Option | Share |
|---|---|
| Each round divided by the phones that still wait | 65% |
| Divided by 1.5 times all passing phones | 75% |
| Divided by all passing phones, and cut at 5 s while others wait | 93-97% |

Uploads precede the stream, so the cut loses only blocks that the team's other phones get.

## Linux's discovery

**Problem (PL30).** The simulated relay heard every advertisement, and connected at once. Linux 6.1 enables the controller's duplicate filter in discovery (`hci_active_scan_sync`), and starts a connect only at the peer's next report
(`check_pending_le_conn`), so a dial waited for the next cycle of 10.24 s. `SimulatedDiscovery` now models that.

| Option | Ten phones that pass in 30 s: share that uploads |
|---|---|
| 0.4.0 | 32% (26-37%) |
| Pause the discovery during a dial. The kernel then scans for that peer alone, and the next discovery starts with an empty filter | 94.5% (89-100%) |
| **Also end a daemon's connect at 4 s instead of 8 s** | 98.7% (97-100%) |
| An advertisement monitor, which turns the filter off | Not built: BlueZ 5.66 has it only with `--experimental` |
| Restart the discovery after each connect call | Not built: it races with the blocking call, and with the kernel's own stop |

Figures are the mean and range of 12 seeds with 10 passes each. The pause alone failed the test's 90% at its seed, with 85%: a relay hears nobody while it dials, so each hanging connect cost 8 of the 30 s.
Linux gives the controller's attempt 4 s too. A real connect that needs over 4 s in all now fails, and is retried.

The median time to an encounter is 1.95 s, so the replay's 2.0 s stands. **The replay's figures do not change; 0.4.0's had assumed a relay that did not exist.**

With Debian's kernel and BlueZ on virtual controllers, `tools/relay-hardware` checks in the HCI trace that a dial stops the discovery and scans passively. Those controllers have no duplicate filter, so the times remain modelled.
Not modelled: while a peer that dialed the relay is connected, Linux starts no connect on most controllers.
