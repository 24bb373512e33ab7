# GR150: after a restore, a team message can precede those of the lost disk (open)

**Found by.** The [audit](../test-audit.md) of the rewritten tests, by a model.

**Cause.** The lost disk had followed a message from a clock that was ahead. The restored node cannot know that, unless it dates its own messages ahead, which was [PG43](PG43.md). It needs a restore within that lead.

**No rule avoids it.** [The proof](../facts.md#what-no-node-can-know). The members show the message as `late`.

**Test.** `RestoreRepeatTest.teamMessageFollowsThoseOfTheLostDiskAfterARestoreWithinAnotherClocksLead` is expected to fail.
