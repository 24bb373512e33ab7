# GR87: the introduction of a phone that is already a contact offers nothing

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The old contact stayed `replacement_reported`, and `accept` said that nobody had introduced the new phone.

**Cause.** The contact with the new key took the introduction, and the one with the replaced key only the report.

**Fix.** The replaced contact also gets the offer, whose acceptance merges the two. The refusal now says only that no phone is offered for this contact.

**Cost.** None, since the merge keeps the session ([GR99](GR99.md)).

**Test.** `StolenDeviceTest.introductionOffersANewDeviceThatIsAlreadyAContact`, `introduction_of_known_phone_offers_nothing.py`.
