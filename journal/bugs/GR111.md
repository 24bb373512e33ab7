# GR111: a member whose expected entry count is too high reports every team message as unconfirmed once the creator has left

**Found by:** writing directed tests for [GR109](GR109.md).

**Symptom:** As in [GR104](GR104.md). The messages arrive. It needs a lost first entry of a member, that member's removal and second addition, and the creator's leave within one round trip.

**Cause:** Only the creator can confirm that no entry is missing, and a node that has left answers no inventory.

**Fix:** Open. An attempt let any member's equal digest complete the roster once the creator has left. The test passed, but two new members that both lacked a third one's entry then confirmed each other: a message was `delivered` without that member, who gets it today. It was undone.

**Test:** `ExpectedEntryCountTest.messageIsDeliveredAfterTheCreatorHasLeft`, expected to fail.

**Outcome.** Fixed by [facts](../facts.md). Numbers show that a log is complete, without the creator. Test: `ExpectedEntryCountTest.messageIsDeliveredAfterTheCreatorHasLeft`.
