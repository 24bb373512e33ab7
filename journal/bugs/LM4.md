# LM4, LM6: the work for one fact grew with its log

**Found by.** The tester of real sizes. The list's case was found by the developer who measured a roll-out's heap.

**Symptom.** The last 100 cards of a supervisor of 1,000 took 61 s of the event loop (LM4). Adding 60 members to a team with 680 facts took 17 s in one request (LM6). A card of a list of 4,000 took 40 ms.

| Cause | Fix |
|---|---|
| Each introduction marked its recipient, whose reconciliation visits all colleagues | Only a returned fact marks it. A worker's own reconciliation updates both halves of each pair |
| `isHeld` visited every log that names the device | `FactIndex` indexes the received Retire facts and a lost disk's Bind facts |
| Finding one due notice listed and hashed all, and each receipt marked the device | `DueNoticeCache`. A fact's receipt marks only its item, unless it is the last of its log |
| Each change visited all members of an office's list, and on a supervisor's phone all introductions | `ChangedMembers` has the subjects to visit |
| `FactLog.merge` sorted and indexed the whole log again | It copies the arrays, and inserts |

| Event loop's CPU on a busy machine | Before | After |
|---|---|---|
| Daemon: the last 100 cards of a supervisor of 1,000 | 61 and 63 s | 0.7 to 1.0 s; the longest call 0.1 s |
| The same with 50 supervisors | 0.6 s | 0.5 to 0.6 s |
| Daemon: 60 members join a team with 680 facts | 17 and 18 s | 0.7 to 0.8 s, for 42,000 notices |
| The same with 20 facts | 0.7 s | 0.2 s |
| In a test, one run: a member takes a log of 640 facts | 3.9 s | 0.3 s |
| The same: a supervisor takes 250 introductions | 1.2 s | 0.2 s |
| The same: a team of 64 is split in two, and then in five | 6.9 s, 24.8 s | 0.3 s, 0.3 s |

**Cost.** The cache holds the notices of at most 32 devices, and none of a device with under 16.

**What is still linear.** A merge copies the log's arrays. Each introduction lists the notices that its supervisor has yet to acknowledge. A round after a list's change lists its recipients once, which takes about 10 ms for 4,000. A member reconciles its whole team after each record of facts, which the team's limits bound.

**Test.** `FactGrowthTest` compares allocated bytes at two sizes. Its first case for lists passed without the fix, since the handshakes outweighed a list of 1,000.
