# GR109: a member that is added again before it has the creator's entry reports every team message as unconfirmed

**Found by:** `TeamConvergenceTest`, seed 640, after the fixes of [GR105](GR105.md) and [GR106](GR106.md). The directed test also fails without them.

**Symptom:** As in [GR104](GR104.md). The messages arrive.

**Cause:** Another member reports the second addition while the roster lacks the creator's entry, so the fix of GR104 has no member to send its inventory to.
All four bugs come from asking the creator to correct `expectedEntryCount` only on an event.

**Fix:** An active member with an incomplete roster sends the creator an inventory every 6 hours, unless the last is unacknowledged. This replaces the triggers of GR104 to GR106.
The first one waits 6 hours from the creator's entry, so a new team whose entries are only reordered sends none. [GR111](GR111.md) remains.

**Cost:** One exchange of inventories in 6 hours while a roster is incomplete. The correction can come 6 hours later than with a trigger.

**Test:** `ExpectedEntryCountTest.messageIsDeliveredIfTheCreatorsEntryFollowsTheSecondAddition`. Of 2,000 seeds of `TeamConvergenceTest`, 640 and 1615 failed before the fix, and none after it.
