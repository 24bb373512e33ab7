# PG46: the last member of a team is told nothing, and can still type

Found by an independent test of the pages, by a model.

**Outcome.** The page says that all others have left, and hides the composer. It also has a line for each addition, leave and removal. A Leave has no time, so each line is at the time when this node learned of it, which is the state of the fact's record. Tests: `UncertainMessageTest.lastMemberOfATeamIsToldSoAndCannotType`, `MemberChangeTest`.
