# PG45: an invitation under an existing contact's name only says "Choose another"

Found by an independent test of the pages, by a model.

**Outcome.** Another name left the pending messages with the old phone. The error now points to "Replace their phone". Test: `UncertainMessageTest.invitationUnderANameInUsePointsToTheReplacement`.
