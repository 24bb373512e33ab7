# GR106: a member that misses its own removal reports every team message as unconfirmed

**Found by:** writing a directed test for [GR104](GR104.md).

**Symptom:** As in GR104, if the second addition overtakes the removal.

**Cause:** The creator dropped the removed member's inventory. The member never became inactive, so the fix of GR104 sent no other.

**Fix:** Any change of an active member's own entry sends the creator an inventory while the roster is incomplete. The periodic inventory of [GR109](GR109.md) has replaced this trigger.

**Cost:** One exchange of inventories in that case.

**Test:** `ExpectedEntryCountTest.messageIsDeliveredAfterASecondAdditionHasOvertakenTheRemoval`
