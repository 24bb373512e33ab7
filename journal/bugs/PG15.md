# PG15: untrue texts on the page

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** A message that never left "may have arrived"; a group message "reached the other phone"; `refused` was "Not delivered"; a team message of the same second was late; a replacement named the team as its source; removing an invitation claimed a block; a withdrawn invitation and a creator's removal of a group were not explained; eight spaces were a password.
- **Cause:** One text served several situations. A team's order breaks a tie by the writers' keys, which made the loser late.
- **Fix:** Each situation has its text, and a sent message has `has_left`. Two writers' messages of one second are concurrent. `replacement_reported_by` names a team's creator. Spaces at the ends of a password, and repeated ones, do not count towards its length. The user of a withdrawn invitation gets no answer, so the page can only name that possibility.
- **Cost:** None.
- **Test:** In `page`: `MessageTest.expiredMessageMayHaveArrivedOnlyIfItLeft`, `spacesAreNoBackupPassword`; `GroupTest.teamMessagesOfOneSecondAreNotLate`, `replacementInATeamNamesItsCreator`, `creatorIsToldWhatBecomesOfARemovedGroup`; `ContactTest.removalOfAnUnansweredInvitationClaimsNoBlock`
