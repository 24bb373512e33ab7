# GR102: a group that was removed or declined on 0.2.0 returns after the upgrade

**Found by.** An independent test of the store, by a model.

**Symptom.** The group is `introduced` again, and its messages are shown. Release 0.2.0 also showed them.

**Cause.** That release told nobody and kept no record, so the creator's invitation counts as a first one.

**Fix.** Open. The node cannot tell it from a first invitation. An attempt held the messages of every unknown team of 0.2.0 until its acceptance, as after a leave ([GR10](GR10.md)). The test passed, but a new member that accepted such a team after 80 hours lost a message that it gets today. It was undone.

**Cost.** The owner declines the group once more, which now tells its members.

**Test.** teamThatWasRemovedBeforeTheUpgradeShowsNoMessage (since 09fbc511: `TeamMigrationTest.teamThatWasRemovedBeforeTheUpgradeShowsNoMessageUntilItIsAccepted`) is expected to fail; `upgrade_delivers_removed_team.py`.

**Outcome.** Fixed by [the upgrade](../upgrade.md), at the cost that had undone the first attempt: the messages of a group of 0.2.0 wait until it is accepted. Test: `TeamMigrationTest.teamThatWasRemovedBeforeTheUpgradeShowsNoMessageUntilItIsAccepted`.
