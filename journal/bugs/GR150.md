# GR150: after a restore, a team message can precede those of the lost disk (open)

**Found by.** The [audit](../test-audit.md) of the rewritten tests, by a model.

**Cause.** The lost disk had followed a message from a clock that was ahead. The restored node cannot know that, unless it dates its own messages ahead, which was [PG43](PG43.md). It needs a restore within that lead.

**No rule avoids it.** [The proof](../facts.md#what-no-node-can-know). The members show the message as `late`.

**Two restores within one second** do the same to a list's or a private message (seed 3000000030105 at fc9bb96e). An order key has whole seconds, and each incarnation starts 15 minutes after its restore.
Both copies then have the same disk and the same second, so nothing that either knows orders them. A real restore takes longer than that; the simulator's takes no time, and reports this in about 1 of 15,000 `dense` seeds.

**Test.** `RestoreRepeatTest.teamMessageFollowsThoseOfTheLostDiskAfterARestoreWithinAnotherClocksLead` is expected to fail. So is `OpenRestoreBugTest.messagesOfTwoRestoresWithinOneSecondKeepTheirOrder`.
