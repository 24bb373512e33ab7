# PG10: an unblocked contact stays out of the owner's team, and nothing says so

**Found by.** an independent test of the chat page, by a model.

**Symptom.** The dialog offered to undo a removal, but the contact did not return to the team.

**Cause.** Removing a contact signs its removal from the owner's groups, as documented, and the dialogs left that out.

**Fix.** Both dialogs say it. Adding the contact again by itself was rejected: an unblock is no decision about who may read a team.

**Cost.** None.

**Test.** `page.GroupTest.removalAndUnblockSayThatTheContactStaysOutOfOwnGroups`.
