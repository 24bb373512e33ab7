# PG47: accepting a team overrides the decline of one of its members

Found by an independent test of the pages, by a model.

**Outcome.** Fixed by [facts](../facts.md). Each member was a question of its own. Members are now unlisted until the team is accepted. Test: `OwnerDecisionTest.acceptingATeamOverridesNoDecline`.
