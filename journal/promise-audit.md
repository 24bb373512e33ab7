# Audit of the promises

## The check of 0.5.0

Hubs, offices, alarms and the bridge were new, and each had only its author's tests. No test combined them, or upgraded a running network. A model that had written none of the code
listed the promises from the brief and the user documents, and wrote [`tools/deployment-test`](../tools/deployment-test/README.md) from those documents and the API's description alone.

### Method

21 daemons and a bridge run on one machine: two hubs, three gateways, two relays, three offices and eleven phones, in two villages that only the gateways connect. The network starts under 0.4.0,
and is upgraded node by node under load. Clients record every request and response while the nodes fail. The checker reads only that record.
Each start of a daemon names the start whose disk it has, so "is not lost" is exact across restores: a listing must hold all that its disk's earlier states confirmed.

`deployment_test.py plant` alters a real record in one detail for each of the 33 checks. Its first run showed that `late` ignored the time of delivery in a response of `receive`; with that fixed, each check reports its alteration.
`tools/fault-test` covers handoffs, full disks and clock offsets.

### Promises

The names are those of the deployment test's checks; "fault test" is `tools/fault-test`.

| Promise | Source | Checked by |
|---|---|---|
| An acknowledged send survives kills, also during a start. A refused one is not stored | Brief, P1 | `outbox_loss`, `refused_but_stored`; fault test, with full disks |
| A handoff is atomic | Brief, P2 | Fault test |
| At most once, intact, from its true author, only to its recipients, never after its expiry | Brief, P3 | `duplicate`, `altered`, `misdirected`, `late`; fault test |
| After a restore, a repeat is marked and has the same `first_id`; nothing is marked otherwise | P3, API | `duplicate`, `false_mark` |
| A cursor sees every message once, across restarts, upgrades and restores | API | `cursor_gap`, `duplicate`, `inbox_loss` |
| An idempotency key stores one message. A cancelled message never arrives | API | `idempotency`, `cancellation` |
| Messages arrive, and `delivered` is true. What a restored recipient has lost returns by a resend | Brief, API | `undelivered`, `stranded`, `false_receipt`, `missing_receipt`, `not_recovered` |
| An upgrade keeps contacts, groups, messages, pending messages, codes and backups, also if it is interrupted | Changelog | `contact_loss`, `outbox_loss`, `inbox_loss`, `undelivered` |
| A gateway keeps a copy until its exit has it. A hub may fail or lose its disk. An exit that loses data gets it again | Gateways | `custody`, `stranded`, `gateway` |
| Network files spread through hubs, which refuse a revoked gateway | Gateways | `network_file`, `gateway` |
| One card brings the team, the list and the supervisor, without a question | Office | `roster` |
| A departed worker and a stolen phone reach no colleague that knows of it. Waiting messages follow the new phone | Office | `departure_leak`, `stolen_phone_leak`, `undelivered` |
| A restored office recovers by the documented steps. A revoked one can be replaced | Office | `roster`, `undelivered` |
| An alarm keeps its position, is open until a person acknowledges it, and its sender learns of that | API | `altered`, `alarm_state`, `false_acknowledgment`, `missing_acknowledgment` |
| The bridge forwards each message at least once, in order, under one ID. `accepted` is on disk, and gets a true report | Bridge | The four `bridge_` checks, `outbox_loss`, `idempotency` |
| A kill is no damage. Logs hold no text or name | Data directory, commands | `daemon`, `log_leak` |

The record cannot check these:

| Promise | Why not |
|---|---|
| Durability across a power loss | A kill keeps the page cache |
| P4, and what relays, hubs and offices learn | Clients see no frames |
| Delivery rates and delays, eviction, and the design size | The load is small, and no store or queue fills |
| Rules that take hours or days: automatic re-sends, retention, a gateway that is off for 6 h, the end of a key overlap, an office's three days of catching up, the daily cap's hours | A run takes 15 minutes, on the real clock |
| A full disk at a hub, an office or a bridge; a full inbox; damage and parity | Not injected in the deployment test |
| Stores of 0.1.0 to 0.3.0 | Only 0.4.0 is upgraded |
| Merges and restores of the operator's directory, key grants, passphrases, encrypted stores, the app's release, split lists | Not in the scenario |
| Real RapidPro or Kannel, the page, the app, Bluetooth and radio | Other tests, or none |

### Runs

The machine was overloaded up to sevenfold by other work. Each run upgrades 17 nodes. Kills include those during a start.

| Commit | Acknowledged sends | Deliveries | Pending at the upgrade | Alarms | Kills | Pauses | Cuts | Restores | Empty disks | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 26906dd0 | 2,781 | 3,259 | 28 | 114 | 181 | 24 | 33 | 23 | 6 | 0 |
| 26906dd0 | 3,796 | 4,286 | 184 | 133 | 175 | 32 | 36 | 26 | 13 | 178, all T1 |
| bd9a5807 | 4,005 | 4,528 | 132 | 174 | 181 | 36 | 40 | 41 | 13 | 66 of T2, and 2 that are probably T3 |
| 0b704e42 | 3,120 | 3,443 | 155 | 106 | 186 | 33 | 36 | 39 | 13 | 0 |
| f0c6d6f3 | 3,935 | 4,276 | 177 | 149 | 194 | 35 | 38 | 37 | 13 | 0 |
| 0fa250c7, after the last fix | 3,828 | 4,356 | 113 | 131 | 179 | 35 | 40 | 39 | 16 | 0 |

From the third run, the test hands out the second card of T1. The fourth run still had the bug T2, and did not meet its condition. Of its sends, 1,808 had to arrive; a restore of the sender had erased 678, and the rest had a short TTL, were cancelled, or involved an excluded node.

| Fault test, long form | Acknowledged sends | Handoffs | Kills | Pauses | Full disks | Restores | Violations |
|---|---|---|---|---|---|---|---|
| 26906dd0 | 1,508 | 9,894 | 161 | 24 | 17 | 6 | 0 |
| 0b704e42 | 1,523 | 10,427 | 180 | 29 | 16 | 3 | 0 |

Of the 138 scripts that reproduce earlier bugs, 122 pass at 0b704e42. Fourteen stop in their set-up, seven of them because they speak the earlier link protocol, so they guard nothing any more.
Two expect what the changelog has changed: that a restored operator's directory signs without `network confirm`, and that a relay keeps carried envelopes across an upgrade.

### Violations

Each was then reproduced without random faults.

| | Violation | Result |
|---|---|---|
| T1 | An office restores a backup from before a phone's replacement, replaces that phone again, and discards the printed card, as its page said. The worker's new phone is then cut off from the office and all colleagues | The office cannot know that the newer phone was not stolen too. The page and the sync's warning now say to hand out that card (7df38452), which reconnects the phone |
| T2 | A message that is not yet forwarded, from a contact that has been removed or has departed, stops the bridge for good: it repeats that message every 30 s, and forwards no later one | The read mark failed for a removed contact. Fixed in 6a314411; the reproduction passes at 835a453d |
| T3 | Gateways repeat their copies at once for three losses of an exit's disk, and not for the documented four. After that, later messages pass the lost ones | Only a delay. The documents now state it (5b3b10c8) |

### Mistakes in the test

- One run ended in its roll-out, because the test removed the gateways' old options before one village had the file that names the hubs. The documents say to wait.
- The first run never drew an office's restore, and found nothing. Faults are now drawn without replacement, and that restore is scheduled. The first two violations appeared only after it.
- Two checks were stricter than the documents, and now follow them: an alarm closes when its contact is removed, and two excluded phones still reach each other.
- A phase in which the villages met had no effect, since phones in different zones exchange nothing. It is removed, and every message must cross the gateways.

## The first audit

### Problem

A feature's own tests share its author's reading of the promise. This audit lists the promises from the design, the README and `docs/`, and checks
each from the outside, by following the guides in a fresh clone. It was done by a model that had written none of the code.

"Daemons" is `tools/fault-test`, and "simulator" is `driftpost simulate`. "Run" means that the documented commands were run and their results read.
"Suite" means that only the project's own tests cover it: they passed, but nothing independent was added.

### Promises

| Promise | Checked by | Result |
|---|---|---|
| P1: an acknowledged send survives kills and power losses, and stays until receipt or expiry | Daemons, simulator, run | **Failed twice**: 1 and 5 below |
| P1: a full store or disk gives an error; a refused send is not stored | Daemons; full ext4 images | Holds. The API page omitted that it is often 507 |
| P2: bound, order, last copy, one cap | Daemons (audit logs), simulator | Holds |
| P3: at most once, also across restores | Daemons with skewed clocks, simulator | **Failed**: 2 |
| P3: intact, right sender, never after expiry; `inbox` changes nothing | Daemons, simulator | Holds |
| P4: unlinkable announcements | Simulator, suite | Holds |
| P5, P6, and the delivery and speed figures | Not measured again | See the threat model and the measurements |
| `delivered` only by receipt; receipts arrive | Daemons | Holds |
| A batch is on disk when it is answered; idle compaction loses nothing | Daemons; 8,000 simulator runs changed to call `handleIdle` | Holds. The stock simulator calls neither |
| Nodes of release 0.1.0 work with new ones, also across restores | 4 old and 4 new daemons, 7 restores | Holds |
| An idempotency key returns the first ID, across restarts | Daemons, run | Holds. An empty key swallowed repeats; now refused |
| Exit status 0, 1, 2; `--json` fields; commands with and without a daemon | Run | **Failed**: 3 |
| Limits: 230 bytes, TTL, names, 300 km, store size, key length, duty cycle | Run | Hold, each with a message that names the limit |
| The cap includes all files; a crash is not damage or a restore | Daemons, simulator | Holds |
| A missing or occupied data directory is an error; modes 600 and 700 | Run | Holds |
| A copy counts as a restore, and a rename does not; the owner is warned | Run, daemons | **Failed**: 4 |
| After a restore, contacts reconnect with the same safety number; the outbox is the backup's | Daemons, simulator, run | Holds. The restore's time could move: 6 |
| `contact replace` cuts off the old phone, and pending messages follow | Run | Holds |
| Backups and encrypted stores hold no plaintext; a wrong secret is refused | Run | Holds |
| A forward clock jump erases nothing; an implausible clock stops sending | Run, simulator | **Failed**: 1. `trip set --until 3d` also ignored `clock set` |
| Invitations are single-use, with a checksum | Run | Holds. **Open**: one from another network is accepted if its zone number exists, and stays `connecting` |
| HTTP: routes, statuses, token, `Host`, `Origin`, 512 KiB, 16 streams, loopback only | Run | Holds. A malformed URL gets the JDK's HTML 400, not JSON |
| Users' text stays text in the terminal, the chat page, the map and spreadsheets | Run, suite | Holds |
| Logs hold no text, ID or contact name | Daemons | Holds |
| README: demo, two nodes, tests | Run, the tests on 2 cores | Holds. Git now ignores the example's data directories |
| Operator: create, provision, install, update, spread, revoke, rotate, health | Run | Holds |
| Embedding example; Debian package builds | Run | Holds. The package was not installed |
| `replay` outputs and fields, `--adversary`, `--local-workers`; `scenario generate`, `import` | Run, on small inputs | Holds |
| Identical results for any thread or worker count; checkpoints | Suite | |
| Radio, gpsd, discovery, fuzz targets, key erasure, quotas, wire formats | Suite | |
| Files as people save them: relays, names, invitations, configuration, passphrase, six scenario files, a trace | 560 variants of separators, encodings, titles and number formats | No misread. Each refusal names the cause, except a passphrase with added spaces, which is just wrong |

### Faults

| | Fault | Fix |
|---|---|---|
| 1 | `clock set` with a mistyped future date erased the outbox at the next maintenance | A lead always needs its probation |
| 2 | With a sender's clock 25 s ahead, a restored node handed messages out twice | `receive` waits for the creation time |
| 3 | `send NAME "-hello"` printed the help, sent nothing and exited with 0 | Short options cannot be clustered |
| 4 | A command other than `status` restored a copied directory silently | Every command warns |
| 5 | After a small backward clock correction, a short-lived message was expired when sent | Own messages expire by the wall clock |
| 6 | A power loss after an empty `receive` moved the restore's time later | The end of a restore is committed |

### The simulator's checkers

Reading the exemptions suggested gaps, and a mutation of the product tested each.

| Mutation | Runs that reported it before | After |
|---|---|---|
| `receive` drops half of the messages | 0 of 300 | 196 of 200 |
| Receipts are ignored | 0 of 300 | 200 of 200 |
| A restore expires the backup's outbox | 0 of 2,000 | 10 of 2,000 |
| A re-send extends the expiry | 2 of 600, as duplicates | 209 of 300 |
| `receive` does not wait for the creation time | | 0 of 4,000; `RestoreTest` and the daemons catch it |

Fault 6 came from a variant with about 11 restores a run, against 0.15 by default.
