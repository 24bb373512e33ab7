# LM5: the re-send of a backlog blocks the node

**Found by.** the tester of real sizes, a model

**Symptom.** With 100,000 overdue messages, one call took 20 s, and a phone with an alarm failed its visit.

**Cause.** The scheduler had no budget.

**Fix.** With `Node.enableWorkLimit`, which the event loop sets, a call seals at most 128 items or runs 1,024 channels, and the loop continues between its other work. Urgent messages do not wait for the rest of their channel. The longest stall of that case fell to 0.2 s of CPU (one run).
The limit is the host's choice, so that a program that calls `runDueTasks` every five minutes still seals everything.

**Cost.** One more commit for each 128 items of a backlog.

**Test.** `BacklogTest.limitedNodeSealsAnOverdueBacklogInParts`

**The other long calls.** The ranking of the expected addresses and the daily erasure also visited every contact in one call. [office-calls.md](../office-calls.md) has their fixes, and what remains.

**Rejected.** No timeout for an envelope that has not left would halve that case's envelopes, but an envelope that no peer takes, as at an address that a lost disk has used, needs that re-send.
