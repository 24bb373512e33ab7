# ST41: the upgrade from 0.2.0 drops a team member without telling it

**Found by.** An independent test of the store, by a model.

**Symptom.** On 0.2.0, the creator removed a member's contact. After the upgrade that member is still `active` on its own phone, and nobody gets its team messages.

**Cause.** That removal erased the member's key and channel, so the creator can neither sign its removal nor give it the signature key.

**Fix.** Open; no safe fix exists. Only another member reaches that phone, which has no key to verify an entry with ([ST44](ST44.md)). If it believed an unsigned removal, any member could remove any other whose roster has yet to arrive, for good. That member cannot refuse the messages either: a member whose channel to the creator was not open at the upgrade also lacks an entry with its key, and is admitted later ([ST10](ST10.md)).

**Cost.** The messages are never `delivered`. The member must be told in person, and leave the team.

**Test.** `TeamMigrationTest.memberWhoseContactTheCreatorHadRemovedLearnsOfIt` is expected to fail; `upgrade_drops_member_without_notice.py`.

**Outcome.** Fixed by [merge rule 9](../facts.md): a member that has the creator's log tells the dropped one, which shows `removed` and refuses sends. The objection above no longer holds, because the creator's log supersedes a false word. Test: `TeamMigrationTest.memberWhoseContactTheCreatorHadRemovedLearnsOfIt`.
