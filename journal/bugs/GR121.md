# GR121: a sent message stalls after its team is removed and joined again

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** It stayed `sent`, nothing sent it, and a resend was refused. A restart revived it.

**Cause.** The removal stops a message only in memory, and only an unblock resumed it.

**Fix.** Open. Tried and undone: the scan resumed the message once the team was accepted again and its members were known. That sent it to a member that was blocked at the writing ([GR129](GR129.md)). Resuming at the invitation would drop each recipient whose erased entry has not returned. A fix must tell a returning entry from a newly learned one.

**Cost.** The message stalls until a restart or its expiry.

**Test.** An expected failure in `RemovedGroupTest`, and a passing test there for the restart; `removed_team_message_stalls.py`.

**Outcome.** Fixed by [facts](../facts.md). What is due follows from stored facts. Test: `RemovedGroupTest.sentMessageResumesOnceTheTeamIsAcceptedAgain`.
