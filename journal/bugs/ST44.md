# ST44: a member that had removed its team's creator on 0.2.0 learns of no later change of the members

**Found by.** An independent test of the store, by a model.

**Symptom.** Its list of members stays as it was, as it did on 0.2.0.

**Cause.** The ID of a team of 0.2.0 proves no signature key, so a member takes the key only from the creator, whose channel and static key this one has erased.

**Fix.** Open; no safe fix exists. The node has nothing to check a key against. If it took one from another member, that member could state its own, and then add devices and replace this node's contacts. A majority does not help in a team with one other member.

**Cost.** That member must leave the team, or the team must be created anew.

**Test.** `TeamMigrationTest.memberThatHadRemovedTheCreatorLearnsOfALaterRemoval` is expected to fail.

**Outcome.** By [merge rule 9](../facts.md), the other members tell it of each removal and replaced phone, so it stops writing to those. It can learn of no addition ([the proof](../facts.md#what-no-node-can-know)), and the team shows `unanswered`. Test: `TeamMigrationTest.memberThatHadRemovedTheCreatorLearnsOfALaterRemoval`. `memberThatHadRemovedTheCreatorWritesToALaterMember` shows what remains, and is expected to fail.
