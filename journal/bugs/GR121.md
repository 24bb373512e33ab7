# GR121: a sent message stalls after its team is removed and joined again

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** It stayed `sent`, nothing sent it, and a resend was refused. A restart revived it.

**Cause.** The removal stops a message only in memory, and only an unblock resumed it.

**Fix.** The scan resumes it once the team is accepted again and its members are known. Resuming at the invitation would drop each recipient whose erased entry has not returned. The first version waited for a complete roster, and so for a further meeting with the creator, as the script showed.

**Cost.** A restart between the invitation and the last entry still drops those recipients, who then need a resend.

**Test.** `RemovedGroupTest`; `removed_team_message_stalls.py`.
