# GR144: a member that was added just before the creator removed the team never connects

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** The creator added Eve, met her, removed the team, and met the others 74 h later. In 2 of 5 runs her contacts stayed `connecting`, and their messages were `delivered` without her.

**Cause.** By reading, `GroupManager.eraseRoster` erases her active entry before the others have it. Why the other runs pass is not known.

**Fix.** Open. Keeping active entries was tried for [GR120](GR120.md), and caused [GR131](GR131.md).

**Cost.** The creator must leave the team instead of removing it.

**Test.** No unit test; `removed_team_strands_added_member.py`, several times.

**Outcome.** Fixed by [facts](../facts.md). Removing a team hides it, and its facts stay due. Test: `RemovedGroupTest.memberAddedJustBeforeTheRemovalOfTheTeamGetsItsMessages`.
