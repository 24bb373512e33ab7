# GR156: a restored creator can take three days to add a member's new phone (open)

**Found by.** The simulator, in 4 of 200,000 seeds, as `roster: team0 has [] at cai-new`. Seed 32014725 shows it at 9232128d.

**Cause.** The creator is restored, a member's phone is replaced, and no other member answers: in these seeds, the only one has blocked the creator.
The creator binds the new phone only after an answer or after the catch-up's 72 h (`GroupReconciler.mayLackLeave`). The checker allows 8 round trips.

**Why the wait stays.** Only the other members can return a Leave that the restore has lost, or the lost disk's Bind of another phone. Without the wait,
a leaver's new phone joins the team, and two Bind facts put the member out. The new phone knows neither fact, and the creator cannot tell a member that blocks it from one that is offline.

**The checker is unchanged.** It already waits for the same timeout when only messages are held. Doing so for a roster would be a new exemption.

**Tests.** `RestoredCreatorRosterTest.newDeviceIsBoundWithoutAnAnswerOfAnotherMember` is expected to fail. Its two neighbors show the limit of 72 h, and that removing and adding the member ends the wait.
