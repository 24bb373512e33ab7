# PG41: a phone that was declined in a team and then accepted passes no message for 2 hours

Found by an independent test of the pages, by a model.

**Outcome.** Fixed by [facts](../facts.md). The decline had erased the keys, and the new handshake waited for a probe. Keys now belong to the device, which the team keeps connected. Test: `OwnerDecisionTest.deviceThatIsDeclinedAndThenIntroducedWorksAtOnce`.
