# GR35: accepting an offer hides the merged contact's conversation

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** After the offer was accepted, no listed conversation had the messages of the merged contact, and deleting the conversation did not erase them.

**Cause.** The history stays on the removed duplicate under its name, which the primary then takes.

**Fix.** Every merge moves all messages to the remaining contact (`InboxMerger`), so no merged contact keeps a conversation. Rejected: showing two channels as one conversation, because order keys are public, and a late message could not find its position.

**Cost.** A merge rewrites the moved records. Where the two conversations overlap in time, their gaps are no longer shown.

**Test.** `ContactIdentityTest.acceptedOfferKeepsTheConversationOfTheMergedContact`, `mergedConversationKeepsItsOrderAndIsDeletedWhole`, `mergeInterleavesTwoConversationsByTheirTimesOfWriting`.
