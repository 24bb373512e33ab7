# PG43: after a restore, a new member's message is shown above older ones

Found by an independent test of the pages, by a model.

**Outcome.** A restored member dated its team messages ahead, and the replies followed them, which a new member could not know. Fixed by the [message identity](../message-identity.md). Test: `RestoreRepeatTest.newMembersMessageFollowsThoseWrittenAfterARestore`.
