# TL5: a full team's move to its next part refused the pending messages

**Found by.** The tester of the operator's tools, and reading the code.

**Symptom.** When a team's log filled, its members' pending messages became `refused`. A team that replacements alone had filled got no next part, and bound no new phone.

**Cause.** The office removed every member from the full team at once. Only a joining member created the next part.

**Fix.** The members join the next part, and stay in the full one for the 14 days that a message can live. A header flag closes it to new messages. A member that awaits a device in a full log also creates the next part.

**Cost.** A program must change to `NAME (2)`, as before.

**TO6,** by the tester of offices. A phone with 0.5.0 ignores the flag, wrote to the full team, and saw `delivered` although that team lacked the newcomers. An alarm did the same on any release.
For those 14 days, newcomers now join the full team too, in the 128 facts that its log keeps for replacements. Each then also gets that log, and lists both teams. A team that replacements alone have filled has no such space, and keeps the gap.

**Rejected.** Only delaying the removal ends as many messages, since new ones are written until then.

**Test.** `OfficeTest.teamThatReplacementsHaveFilledGetsASuccessorAndKeepsItsPendingMessages`, `newcomerAlsoJoinsAFullTeam`. `newcomerAlsoJoinsATeamThatReplacementsHaveFilled` is expected to fail.
