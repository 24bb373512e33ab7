# Offices: staff from a spreadsheet

**Problem.** In a trial by a model, setting a worker up took about 18 steps, 2,145 teams took one command each, the creator of a team read it, and a dismissed worker still reached former teammates.
[office.md](../docs/office.md) describes the result.

## The office stores rows, and reconciles

| Option | Why not |
|---|---|
| The command computes groups, and calls `group set-members` and `introduce` | A team takes only connected contacts, so the operator would have to sync again after every scan |
| An office's own package with its own records | Its rules need the contact records, the issuers and the merge rules. A facade would have been as large as the rules, and a row and its contact would be two commits |
| **A row in the contact's record; the reconciler derives the rest** | Chosen. The command only compares rows, so a kill needs no checkpoint. It adds about 2,000 lines to `core/channel`, which is already above its limit. The sheet, the cards and the status are outside it |

- **A team binds a worker at the scan.** A member that awaits a device is one more signed fact for every teammate, and so would double a roll-out's facts. A list has its members from the start, since each gets only its own facts, and its parts are then known at the sync.
- **Subjects and group keys derive from the sheet's IDs and names.** With random ones, a restored office would make a second team of the same name, and nobody could be removed from the first.
- **Namesakes all get their ID.** [With a bare first one](namesakes.md), a message to the name reaches one of them by chance.
- **A departure is sent in each colleague's own log.** A team's log does not reach those who have moved to another team, and they still have the contact.

## Revocation

"Void from then on" can mean later facts only, or all of them. With the first, whoever a thief has added or rebound before the revocation stays for ever, and nobody can remove them. So all are void: the groups end, and the introduced contacts are held.
The cost is that a district's colleagues cannot write to each other, also in an alarm, until they have new cards or keep each contact by hand. A date of the theft would spare that, but a thief can backdate a fact. Release 0.6.0 compares the date with a fact's arrival instead: [KB9](bugs/KB9.md).

## What failed

| First version | Found by | Fix |
|---|---|---|
| Keeping a revoked office's contact dismissed its Bind. An automatic rebinding dismisses that too, so exactly the thief's impostor was not held | `DepartureTest` | Keeping clears the introducer instead |
| A phone could pass to a successor, by the rule for earlier users. What the departed worker had written then arrived under the successor's name and ID | An independent test, by a model | A phone has one row for life. Dropping by the time of writing would compare two clocks, and the successor would still have had the history |
| Only teams returned a restored office's lost facts. It went back to a supervisor's stolen phone, and could not retire whom its lost disk had introduced | The same, and `OfficeConvergenceTest` | Workers return their unsigned logs. Nothing proves those, so they only hold and offer, as a report does. Taking them as the office's own would have let it undo a lost Retire unasked |
| A returned fact was dropped while its sender's phone awaited acceptance | `OfficeConvergenceTest` | It waits as an early notice |
| Superseded unsigned facts are never sent, so a recipient could miss the fact that joined two incarnations, and keep two heads | The same | The office names every earlier incarnation's fact as a parent |
| Teammates were told only while the worker had no device, which a paused office can miss | The same | Each former Bind is reported to those whose Bind overlapped it |
| The office accepted a lost disk's Bind over its owner's later replacement, or of a retired device | Reading those histories | Neither is accepted |

`OfficeConvergenceTest` plays 40 random steps with restores of the office and of phones, and then checks every delivery. Of its first 30 histories, 4 failed. Four later runs of 600 new histories, each after the fixes of the one before, had 3, 1, 1 and 0 failures, so rarer faults of a restored office are likely to remain.
Those five were: a lost Bind without an end; a list member with a parent lost for good; an unknown member's former teammates; two lost Bind facts that disagreed; and a list that kept a replaced phone until a restart.
In one history without a restore, a list's member missed the shared envelope: [GR190](bugs/GR190.md).
Its carrier loses nothing and has one zone. The fault simulator has no offices, so full disks are untested for them.
The test also plays histories in which a write fails or is torn, and the office or a phone restarts with or without its unsynced data. Seeds 100 to 399 and 1,000 to 1,699 found nothing; the latter had 14,112 kills of the office and 1,336 of others.
With five workers a command is mostly one commit, so these do not cover the batches of a large sync.

An independent test, by a model, followed the manual after a restore: it replaced a worker's phone again, and discarded the card. That cut off the phone which the worker had got since the backup. The office cannot know that this phone was not stolen too, so the code stays, and the manual and the sync's warning now say to hand out the card.

## Speed

`tools/generate-staff-sheet 40000` gives 2,406 teams and two lists for each worker. Single runs without a daemon, on a shared machine whose load was 30 to 100 on 32 cores:

| | First sync with cards | Repeat |
|---|---|---|
| First version, with the launcher's quick compiler only | 170 s, under a profiler | 25 s |
| With the changes below | 67 s | 12 s |
| Also reading the sheet while the node opens | 66 s | 11.2 to 13.7 s in 12 runs |
| That with the quick compiler and a parallel collector; rejected | 120 s | 8.2 to 12.0 s in 5 runs, with half the CPU time |

The repeat missed its limit of 10 s there. The load was most of the cause: idle, that version takes 6.3 s.

By the profile of the first version, choosing each QR code's mask took 34% of the first sync, and signing the lists' facts 18%. A card is random, so a fixed mask is as good. Of the repeat, a reconciliation that nothing needed took 17%,
compiling two patterns for each cell 10%, and a heap that grew from 32 MB 5 s of collections. Opening the node is now the largest part.

A second profile of the repeat had 404 samples on the main thread, and 224 after these changes and the compiler's options below. Each row is that step's samples, not a separate timing:

| Step | Before | After |
|---|---|---|
| Listing the workers described each contact in full | 59 | 26 |
| The sheet's checks waited for the node; now only the spellings do | 40 | 17 |
| Each row was converted to JSON and back twice | 59 | 21 |
| The search for formulas tried every position of the card index | 58 | Under 5 |
| Opening the node, unchanged | 125 | 103 |

Most of the CPU time was the JIT compiler's. Single runs under a load of 120, in seconds of wall and user time: before, 10.1 and 21.8; with the changes, 8.4 and 23.0; **also with less inlining, 7.9 and 13.0**.
Rejected instead of that: a parallel collector, 7.6 and 23.0; immediate tenuring, 8.5 and 23.2; higher compile thresholds, 7.8 and 13.7, which needs four options; only the quick compiler, 7.8 and 9.2, which doubles a first sync.
The Debian launcher had no options for `staff` at all, and now has the same.

On 32 idle AMD EPYC cores, 26906dd0 and 1787eadc alternately, three runs each. CPU time is the command's user and system time:

| Repeat | Before: wall, s | CPU, s | After: wall, s | CPU, s |
|---|---|---|---|---|
| Without a daemon | 6.2 to 6.9 | 20.7 to 22.5 | 5.2 to 6.1 | 12.4 to 13.7 |
| The same on two cores | 7.0 to 8.8 | 12.1 to 15.1 | 5.9 to 7.0 | 9.9 to 11.8 |
| The same with the Debian launcher | 6.3 to 6.7 | 8.3 to 8.7 | 4.7 to 5.3 | 11.3 to 12.2 |
| With a daemon, which adds about 2 s of CPU time | 4.1 to 4.9 | 11.9 to 13.8 | 3.2 to 3.3 | 7.2 to 8.9 |

The first sync took 32 s with both, in one run each. No card was used in these runs; an office with 40,000 connected phones opens more records, and was not timed.

`staff status` takes 1.5 s on the node's thread with 40,000 workers and 30 announcements.

## The sheet

Of 65 variants of a sheet as spreadsheets save it, one was misread (`Ridge.` as another village) and one refused without need (an ID in exponent form); both are fixed. `n/a` or `0` as a team would have connected everyone without one.

## A district's roll-out

[office.md](../docs/office.md#how-long-it-takes) has the figures. The run was stopped after five days, which took 75 minutes, and so printed no count of violations. It has the code from before the fixes above, which change nothing without a restore or a departure, except four bytes in a card.

A team is complete only when its slowest member is: 96.3% of the workers had an answer after 111 h, and 0.963 to the 17th power is 53%, near the 55% who had every teammate.
So the time to connect is mostly the office's round trip to the remotest phones. Teams that connect from the card alone would spare that, but the card would then have to name the teammates' keys, which do not exist when it is printed.
