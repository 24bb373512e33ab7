# GR129: a team message reaches a member that was blocked at its writing

**Found by.** An independent test of recent fixes through clients' requests, by a model.

**Symptom.** The author blocked a member, wrote, removed the team, unblocked the member and joined again. That member got the message without a resend.

**Cause.** The fix of [GR121](GR121.md) resumed the message. The unblock excludes a contact only from pending messages, and the returning roster made every member look newly learned.

**Fix.** Partly fixed: that fix is undone. Open: a restart after the new acceptance also resumes the message, with the same result.

**Cost.** GR121 is open again.

**Test.** `RemovedGroupTest`, with an expected failure for the restart; `resumed_message_reaches_blocked_member.py`.

**Outcome.** Fixed by [facts](../facts.md). A message stores the count of blocks at its writing. Test: `RemovedGroupTest.messageWrittenDuringABlockExcludesThatMemberAfterARejoinAndARestart`.
