# GR120: a removal expires silently if the creator then removes the team

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** Members that were out of reach for 72 h kept the removed member, and wrote to it for good. A replaced phone stayed likewise.

**Cause.** `GroupManager.remove` erased every other member's entry, so an expired notice could not be encoded again.

**Fix.** The creator keeps an entry while it is due to a member, and the scan erases it after the last receipt. An active entry is not kept for a member that has yet to acknowledge its invitation.

**Cost.** Such an entry stays stored for as long as a member does not answer. One that 0.3.0 has erased does not return.

**Test.** `RemovedGroupTest`; `deleted_team_drops_pending_removal.py`.
