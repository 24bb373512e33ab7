# ST51: a team message that was deleted on 0.2.0 hides a pending one to another team

**Found by.** An independent test of upgrades, by a model.

**Symptom.** One author wrote to two teams in one second, with equal counters. The recipient deleted the first message on 0.2.0. After the upgrade, the second was `delivered`, and never shown.

**Cause.** That record has neither the team nor the text, and has the ID of one member's copy. It counts for every team of its author ([ST28](ST28.md)).

**Fix.** Open; no code was tried. The record cannot tell the two messages apart, so ignoring it would show the deleted one again. Refusing both would report each such deleted message as not received.

**Cost.** None.

**Test.** MessageIdentityTest.deletedTeamMessageOfAnEarlierReleaseHidesNoneToAnotherTeam (deleted in 4213e517) is expected to fail; `deleted_team_message_hides_another.py`.

**Outcome.** Fixed by [the upgrade](../upgrade.md): a record without its team matches only its own ID. Test: `ResendMigrationTest.teamMessageThatWasDeletedWithoutItsTeamHidesNoOtherAndIsNotReceivedAgain`.
