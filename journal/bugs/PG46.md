# PG46: the last member of a team is told nothing, and can still type

Found by an independent test of the pages, by a model.

**Outcome.** The page now says that all others have left, and hides the composer. Not built: lines in the conversation for each join and leave. A leave has no time, so it has no position among the messages. Test: `UncertainMessageTest.lastMemberOfATeamIsToldSoAndCannotType`.
