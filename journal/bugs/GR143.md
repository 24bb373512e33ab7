# GR143: a delivered team message becomes unconfirmed when its author leaves

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Only a removed member lacked the message, so it was `delivered`. Once its author left or was removed, it was `unconfirmed`, or `refused` with a `refused_count` of 0.

**Cause.** The fix of [GR62](GR62.md) derives the state from the roster, and only while the author is a member.

**Fix.** Open. Tried and not kept: dropping that condition. Removing a team erases its roster, so a message that a present member lacked then became `delivered`. A fix must store the state when the membership ends, or tell an erased entry from an ended one.

**Cost.** The state understates the delivery. No message is lost.

**Test.** `GroupLossTest.messageThatExpiredOnlyForAFormerMemberStaysDeliveredAfterItsAuthorLeaves` is expected to fail; `leave_reverts_delivered_state.py`.

**Outcome.** Fixed by [facts](../facts.md). A message's state follows from facts that are never erased. Test: `GroupLossTest.messageThatExpiredOnlyForAFormerMemberStaysDeliveredAfterItsAuthorLeaves`.
