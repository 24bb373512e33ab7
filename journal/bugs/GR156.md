# GR156: a restored creator took three days to add a member's new phone

**Found by.** The simulator, in 4 of 200,000 seeds, as `roster: team0 has [] at cai-new`: 33000657 and 33038176 at 0e5f67b9.

**Cause.** The creator is restored, a member's phone is replaced, and no other member answers: in these seeds, the only one has blocked the creator.
The creator bound the new phone only after an answer, or after the catch-up's 72 h. That wait hid two merge rules that depended on the order of arrival:

| Lost fact | If it returns before the new Bind | If it returns after it |
|---|---|---|
| The member's Leave | The member is out | The leaver's new phone stays in the team |
| The Bind of another new phone | The member awaits a device, and is bound | Two Bind facts put the member out |

**Fix.** Both orders now give the first result, and the wait is deleted. A left Bind that a later incarnation has retired ends the membership whatever device follows, until the owner
removes or adds the member; such an addition names the left Bind. Heads that bind several devices await a device. [facts.md](../facts.md) has the models' numbers.

**Wrong guess.** I first kept the wait, because the creator cannot tell a member that blocks it from an offline one. That is true, but it matters only while the result depends on the order.
The first version of the second rule also took the reconciler's Bind over two Bind facts for the owner's addition, and repeated it over a lost Remove. `MergeRulePropertyTest` showed that.

**Cost.** Until the Leave returns, the leaver's new phone is offered the team and sees its roster, and members that lack the Leave write to it, as they did to the old phone.
A thief's Leave that reaches a member before a restored creator's Retire does puts the new phone out, until the owner adds it again.

**Tests.** `RestoredCreatorRosterTest.newDeviceIsBoundWithoutAnAnswerOfAnotherMember`, `returnedLeaveEndsTheNewDevicesMembershipUntilItIsAddedAgain` and `newDeviceStaysAMemberWhenTheLostDisksBindOfAnotherDeviceReturns`.
