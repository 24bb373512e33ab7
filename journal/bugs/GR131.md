# GR131: a removed team gains a member that can never connect

**Found by.** An independent test of recent fixes through clients' requests, by a model.

**Symptom.** The creator added a member, removed the team, and met everybody after 74 h. No later message became `delivered`, and nobody could remove that member.

**Cause.** The fix of [GR120](GR120.md) kept the new member's entry for the others, and erased their entries, which it needed.

**Fix.** The creator keeps no active entry of another member.

**Cost.** GR120 is open again for a replacement whose new phone has connected.

**Test.** `RemovedGroupTest`; `deleted_team_leaves_unreachable_member.py`.
