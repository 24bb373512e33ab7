# PG44: a message on a used invitation shows "Missing on their phone"

Found by an independent test of the pages, by a model.

**Outcome.** The page had one text for `refused`. It now names the used invitation. Test: `UncertainMessageTest.messageOnAUsedInvitationNamesThatCause`.
