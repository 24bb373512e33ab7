# Contacts and groups as facts

## The problem

In 0.4.0 a contact, its device and its keys were one mutable record that teams, introductions and invitations all rewrote, and a roster kept one entry for each member.
Fifteen known issues gave a wrong answer for those two reasons, and 16 of the last 21 group bugs came from fixes. [groups.md](../docs/protocol/groups.md) has the rules that replaced it.

## Options

`models/device_fact_model.py 8` enumerates one member's histories at a creator that restores backups. The numbers are states with a violation, of about 65,000.

| Merge rule | Removed member active | Replaced device active | Private contact not held |
|---|---|---|---|
| The latest fact only (0.4.0) | 1,028 | 3,498 | 6,346 |
| By the creator's clock | 6,373 | 8,515 | 16,391 |
| A Bind wins a conflict | 6,214 | 5,296 | 0 |
| A Bind lifts every ancestor Retire | 0 | 1,442 | 0 |
| Heads, and a Retire stays until it is named (chosen) | 0 | 0 | 0 |

A person key was rejected: a replacement means a lost or stolen phone, so the new one lacks that key and the thief has it.

## Rules that proved wrong or missing

`models/fact_extension_model.py 8` adds leaves, blocks, lists, provisional facts and two creators. The built rules have no violation in 39,528 states, 49,604 for a list and 279,337 after an
upgrade. Each row removes one part; "test" means that only a directed test covers it.

| Part | Counterexample without it | States |
|---|---|---|
| Suspend: a creator that only passes a report on starts no other creator's | Two creators are in each other's teams. One replaces a phone and reconnects it; each then retires it for the other's Retire, for ever | 24 of 87 |
| One Leave among the heads ends a membership; the draft needed all | Add, restore, add again, leave the first Bind. The simulator's seed 307 found it first, with a Bind that rule 8 had signed | 386 |
| An addition since a restore is repeated over a lost end | Add, remove, restore, add: the member is silently out. I first accepted that as the cost of never resolving a conflict; seed 3038 showed an owner's last command undone | 912 |
| A block remembers its incarnation | Add, restore a backup without the team, block, unblock | 313 |
| After a restore, a block signs a Remove also for a member that is out | Add, remove, restore, add, block during the conflict, unblock | 14, while a Retire beside a Bind was a conflict |
| A list's owner ends a Bind that returns | The removed member returns its Bind, and withholds its Remove | 441 |
| A list's first 8 members keep its Remove facts | A member that was removed before it had a device tells nobody | Test: `ListTest` |
| Rule 5 counts the creator's own Retire in another log | A creator that has left reports a stolen phone, and the team goes on writing to it | Test: `ExclusionTest` |
| A Bind and a Retire name the device's earlier users | A passed-on phone's new contact is held by its former user's Retire, or not, depending on which arrives first | Test: `StolenDeviceTest`, `FactTest` |
| A replaced device's successor is offered too | The owner went from A to C, and the team from A to B. No Retire names C, which may be the stolen one (GR117) | Test: `CompetingDeviceTest` |
| An untrusted creator's devices are frozen | A thief adds an accomplice. No fact orders that against the report, so the node stores the devices that it knew then | Test: `StolenDeviceTest` |
| A Retire from a later incarnation than a left Bind ends the membership | Leave, restore, replace: the leaver's new phone joins | Test: `TeamRosterTest` |
| A contested device gets no group traffic | Lose a phone, the creator binds the next, lose that, the member replaces its contact: team messages go to the thief (GR139). The cost is a question, in 44 states | 48 of 513 |
| A member's word ends a provisional membership | The creator removes a member, one member hears of it, and all but the creator upgrade | 348 of 637 |
| That word has the creator's time | An outdated member ends a later addition | 1,896 of 2,911 |
| An invitation from before a replacement or a block needs consent | A stolen phone uses it (GR154) | Test: `LateInvitationTest` |
| A log retires a device's earlier users | A team that never had the former user shows the next one under that name (GR112) | Test: `InactiveMemberDeviceTest` |
| A contact is exempt by any Bind of its subject, not only its first | A phone returns to its first user, and the second one's Retire holds that contact | Test: `InactiveMemberDeviceTest` |
| A member that this incarnation has retired is bound also if a parent is missing | Add, remove, restore, add, replace. No node has the first Bind, so the new phone never joins. 2 of about 300 seeds of `TeamConvergenceTest`; both models still hold | Test: `RestoredCreatorRosterTest` |
| A member whose heads are Retire and Bind facts awaits a device | Replace, connect, restore, replace, receive the lost Bind: the member is out, although no disk has removed it. The control is `device_fact_model.py 8 retire_conflicts`; neither rule has a violation | 15,430 owner's decisions, against 14,248 |
| A Bind that follows a Retire is no addition | My first version of the previous row: the reconciler's Bind over a Retire and a Bind counted as the owner's command, and was repeated over a lost Remove or Leave | 345 after an upgrade |
| A repeated addition needs no parent | Add, remove, restore, add, receive only the Remove: the addition is never repeated. It binds the device that the owner has just bound, and a Retire in transit stays in force | Test: `RestoredCreatorRosterTest` |
| That Leave also covers the next devices, until a Remove or a Bind that names it | Leave, restore, replace, connect, and only then receive the Leave: the leaver's new phone is active. The creator used to wait up to 72 h instead ([GR156](bugs/GR156.md)) | 62 |
| Heads that bind several devices await one | Replace, connect, restore, replace, connect, receive the lost Bind: the member is out. Neither rule has a violation | 11,728 owner's decisions, against 14,248 |
| A new fact's position exceeds every known one | A slow clock draws a lower incarnation, and a lost Remove then seems to follow a later Bind | Test: `MergeRulePropertyTest` |

The repeated addition has a cost, in 172 states: a Leave that crosses it does not cover it, and the member is asked again. Its first version was wrong twice, and the model showed both: a list's
owner removed the member when the lost Bind returned, and an addition over two conflicting Bind facts did not count as a command.

A list's new device sees no Bind of the earlier one, so after the owner's restore an earlier Remove or Retire looked like a second head, and the member showed `removed`.
It now gets only the ends that are heads, parents of its Bind, or later.

## Other choices

| Question | Choice | Rejected |
|---|---|---|
| The subject | The issuer's contact ID | The hash of the first device collides when a phone is passed on, and an invited list member has none |
| A list's facts | Signed, like a team's | Unsigned ones that members return to a restored owner could be forged |
| A copy's reference | 32 bits each of the log's ID and the Bind's hash | With the hash alone, a recipient that lacks the Bind cannot tell which log to ask for |
| Devices blocked at the writing | One counter of blocks in the message | A list of devices misses a block and unblock while the message waits |
| A member on offer | No contact; the team uses its device | A hidden contact needs a reserved name and a later merge |
| A team's members before its acceptance | Unlisted, so the team is the only question (PG47) | |
| A fact that overtakes its header | Stored and acknowledged | Unacknowledged, it waits for a re-send timeout of a day or more |

Names decide nothing any more, which has two costs. A contact that has a passed-on phone is held until its owner declines. A block of that contact also covers the former user's new phone.

A member's word omits a subject that is active on its first device, so that an unchanged team sends nothing at its upgrade. A return to the first phone therefore waits for the creator (102 of 1,555 states).
A malicious member can end another's provisional membership until the creator's log arrives. I accept that for the opposite error, in which a removed member reads on.

## What no node can know

Each proof gives two histories in which the node has the same state and gets the same packets, and that need opposite answers.

| Case | One history | The other | What the node does |
|---|---|---|---|
| GR112 without a replacement | Bob gives his phone to Dave, and the creator, who never knew Bob, adds it as `dave` | Bob keeps it, and the creator calls him `dave` | It keeps the owner's label. Asking whenever two labels differ would ask about most members |
| An addition in ST44 | The creator adds a device, and a member passes its key and fact on | That member has made both up. The node erased the creator's key, and a team's ID of 0.2.0 commits to none | It adds nobody, and shows `unanswered` |
| GR150 | The lost disk wrote after a message that was dated L ahead, so the new key must exceed now + L | There was no such message, and a new member writes a second later, so the key must be below now + 1 s (PG43) | It takes the second. The key is part of the ID, and refusing to write until a member answers would take hours, for a lead of seconds |

## Random histories

`ContactConvergenceTest` runs 40 seeds. Of 600, 24 failed. In 10 a declined introduction lost its name, and in 12 a held contact shared its device with another: both are the rules, and the checker now expects them.
It also counts a message that reaches a held contact's device as a violation. Two were [GR171](bugs/GR171.md).
One of 600 still failed, with random draws that have since changed: after a restore, a hold ends by a fact, and the device then has two usable contacts, both of the owner's own invitations. Merging them is wrong while a passed-on phone's second Retire is in transit.

## Speed

An office with 4,000 unanswered contacts, one list of all, and 210 teams of 19, in memory; one run each on a loaded machine, so only the large ratios mean anything.

| | 0.4.0 | Facts |
|---|---|---|
| Create the teams | 109 s | 5.8 s |
| Create the list | 1.3 s | 2.5 s, for its signatures |
| Change a team; the list | 0.67 s; 1.4 s | 0.16 s; 0.11 s |
| Start | 1.1 s | 1.8 s |
| Rename a list's member | 1 ms | 0.1 s, since it reconciles the list |

With 12,000 contacts, the teams took 16 s and a start 3.7 s. That start first took 8.6 s: each check of a member's key was an X25519 operation.

## Size

`core/channel` should be smaller than 0.4.0's 24,226 lines, and has 34,169. Without imports, comments and blank lines it has 24,308, against 17,292.

| Part | 0.4.0 | Now | Why |
|---|---|---|---|
| `upgrade` | Branches in live code | 3,939 | 2,008 decode four releases' records, and the rest converts them |
| `mailbox`, `list` | 1,820 | 6,598 | 0.4.0 had their entries in `state`, and its lists in `contact` |
| `contact`, `fact`, `messenger` | 7,510 | 8,670 | Every old rule has a counterpart, and the table above has 20 more |
| `device`, `state` | 6,934 | 5,411 | |
| `protocol`, `direct`, `address`, `wire`, `api`, `Endpoint` | 7,962 | 9,551 | The dispatcher, bundles, incarnations, compression |

The limit is out of reach without removing behaviour: deleting all of `contact` and `fact` would not meet it. The proposal's 5,500 lines for the rewritten parts assumed eight merge rules and no exceptions.

| Candidate | Result |
|---|---|
| `Directory` beside `StoredDirectory`, `ContactIndex`, a cache of recipients in the mailbox, calls that only passed on | Removed. The fixes in the table above added more lines than that saved |
| Methods and decoded fields that nothing uses | A search for names with one occurrence found none |
| One codec for both directions of a record | The three hand-written records have about 130 lines, of which it would save half, and it needs as many itself |
| `PeerLog` into `FactLog` | No duplicate: one is what a log has, the other what one incarnation of a peer has acknowledged |
| No provisional facts: an upgraded team waits for its creator's log | It would save about 400 lines. A team whose creator is gone would stop, with its pending messages, and imported lists use them too |
| `lostDiskSeconds` as a floor that the upgrade sets once | The floors also mark new messages with a short TTL, for three days after a restore, and `receive` omits marked ones. It is 5 lines |
| The list of a list's addresses, and the ranking's zones | Removed: only tests read them |
| One object with all dependencies, in place of constructor parameters | About 170 lines, at the price of hiding what each class uses |

## Adding an issuer

A new issuer needs no new kind of fact. Three places decide whose facts count: `MemberContacts.listClaims` gives a Bind's device a contact and its status, `HeaderReceiver` adds a group as unaccepted,
and `FactIndex.listHolds` lets any issuer's Retire hold a contact. A creator that is no member omits `bindSelf` in `GroupCommands.createGroup`. `GroupReconciler.signChanges` must then not take its missing Bind for one that a restore has lost.
