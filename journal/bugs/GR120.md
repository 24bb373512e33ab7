# GR120: a removal expires silently if the creator then removes the team

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** Members that were out of reach for 72 h kept the removed member, and wrote to it for good. A replaced phone stayed likewise.

**Cause.** `GroupManager.remove` erased every other member's entry, so an expired notice could not be encoded again.

**Fix.** Partly fixed. The creator keeps a removal, leave or revocation while it is due to a member, and the scan erases it after the last receipt. Keeping active entries too was tried, and caused [GR131](GR131.md).

Open: if the new phone has connected before the team is removed, its entry supersedes the revocation and is erased, so the replaced phone stays. That entry cannot be told from a former member's new addition: both are active and name an earlier version.

**Cost.** A kept entry stays stored for as long as a member does not answer. One that 0.3.0 has erased does not return.
After a kept revocation, that member waits for a phone that nobody can add, and nobody can remove it, so each later team message ends `unconfirmed` (GR145, `removed_team_keeps_revocation.py`). Without the fix it was `delivered` only because the revoked phone got it.

**Test.** `RemovedGroupTest`, with an expected failure for the connected phone; `deleted_team_drops_pending_removal.py`.

**Outcome.** Fixed by [facts](../facts.md). Removing a team hides it, and its facts stay due. Test: `RemovedGroupTest.creatorRepeatsTheEntryOfAReplacedDevice`.
