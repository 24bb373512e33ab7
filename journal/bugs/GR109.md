# GR109: a member that is added again before it has the creator's entry reports every team message as unconfirmed

**Found by:** `TeamConvergenceTest`, seed 640, after the fixes of [GR105](GR105.md) and [GR106](GR106.md). The directed test also fails without them.

**Symptom:** As in [GR104](GR104.md). The messages arrive.

**Cause:** Another member reports the second addition while the roster lacks the creator's entry, so the fix of GR104 has no member to send its inventory to. That entry's later arrival starts no exchange.

**Fix:** Open, and not attempted. An inventory on the arrival of the creator's entry should fix this order, but adds notices to a new team whose entries are reordered, which is unmeasured.
All four bugs come from correcting `expectedEntryCount` only on an event; a periodic inventory while the roster is incomplete would cover every order.

**Test:** `ExpectedEntryCountTest.messageIsDeliveredIfTheCreatorsEntryFollowsTheSecondAddition`, expected to fail.
