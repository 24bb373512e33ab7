# GR35: accepting an offer hides the merged contact's conversation

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** After the offer was accepted, no listed conversation had the messages of the merged contact, and deleting the conversation did not erase them.

**Cause.** The history stays on the removed duplicate under its name, which the primary then takes.

**Fix.** None; the bug is open. The history must move to the primary, or stay listed.

**Cost.** None so far.

**Test.** `ContactIdentityTest.acceptedOfferKeepsTheConversationOfTheMergedContact`, which is expected to fail.
