# GR146: a restored creator removes a member that is out of reach until the catch-up times out

**Found by.** The fault simulator, seed 5086948.

**Symptom.** The creator restored a backup from before its team, and got the team back from a member's header. Nothing arrived for the next 72 h, and it removed that member, which its owner had not asked for. The member is told, and the creator can add it again.

**Cause.** The header makes its sender a member without an entry. At the timeout, `TeamRosters.completeRoster` deactivates each such member, and `excludeUnsigned` signs a removal. That is meant for a member whose entry no disk has, but a silent member looks the same. The removal supersedes the entry that arrives later.

**Fix.** None. An attempt signed that removal only for a member that has answered. It passed the test, the seed and `ExclusionTest`, and was not kept: it also drops the removal for a silent device that the creator means to exclude, and no test shows that such a device stays out when it returns its entry.

**Cost.** None.

**Test.** `RestoredCreatorRosterTest.memberThatAnswersAfterTheCatchUpTimeoutStays` is expected to fail.

**Outcome.** Fixed by [facts](../facts.md). No timeout signs a Remove. Test: `RestoredCreatorRosterTest.memberThatAnswersAfterTheCatchUpTimeoutStays`.
