# GR145: a kept revocation leaves later team messages unconfirmed

A cost of [GR120](GR120.md).

**Outcome.** Fixed by [facts](../facts.md). A creator that leaves removes each member that awaits a device. Test: `RemovedGroupTest.creatorThatRemovesTheTeamRemovesAMemberWithoutADevice`.
