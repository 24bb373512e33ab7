# GR104: a member that is added again reports every team message as unconfirmed

**Found by:** `TeamConvergenceTest`, seed 6, after [CA33](CA33.md) had changed the nodes' random numbers.

**Symptom:** All recipients had acknowledged each message, which stayed `sent` and ended `unconfirmed`.

**Cause:** The member expected one roster entry too many, which the creator's reply to an inventory corrects. Its removal ended that exchange, and nothing restarted it.

**Fix:** A member whose roster is incomplete when it is added again sends the creator an inventory. The periodic inventory of [GR109](GR109.md) has replaced this trigger.

**Cost:** One exchange of inventories in that case.

**Test:** `ExpectedEntryCountTest.messageIsDeliveredAfterAnotherMemberHasReportedTheSecondAddition`. The new entry must come from another member, because its sender gets an inventory anyway.
