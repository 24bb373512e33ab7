# TL5: a full team's move to its next part refused the pending messages

**Found by.** The tester of the operator's tools, and reading the code.

**Symptom.** When a team's log filled, its members' pending messages became `refused`. A team that replacements alone had filled got no next part, and bound no new phone.

**Cause.** The office removed every member from the full team at once. Only a joining member created the next part.

**Fix.** The members join the next part, and stay in the full one for the 14 days that a message can live. A header flag closes it to new messages. A member that awaits a device in a full log also creates the next part.

**Cost.** A phone with 0.5.0 ignores the flag: for 14 days it can write to the full team, which lacks the newcomers, and then sees `delivered` (TO6, by the tester of offices). A program must change to `NAME (2)`, as before.

**Rejected.** Only delaying the removal ends as many messages, since new ones are written until then.

**Test.** `OfficeTest.teamThatReplacementsHaveFilledGetsASuccessorAndKeepsItsPendingMessages`.
