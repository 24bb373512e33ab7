# PG9: a removed member's message shows "On its way" for good

See [K5](K5.md).

The page gives the removal as the reason: `page.GroupTest.messageOfARemovedMemberEndsAndSaysWhy`.
