# GR136: a revoked phone stays on offer for a working contact

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** After the team had revoked the offered phone, `contact accept` still cut the right one off, and the stolen one got private messages.
- **Cause:** The offer of [GR117](GR117.md) lasted while any entry had its key.
- **Fix:** A revocation ends the offer and the hold, if the team has never replaced the contact's own phone. Turning the offer into a report was rejected, since that would hold the right phone until a decline. A removal leaves the offer, because it says nothing against that phone.
- **Cost:** If the contact's own phone is outdated too, it gets the held messages, and later ones until the team names the next phone. A member that gets a removal instead of the revocation keeps the offer.
- **Test:** `CompetingDeviceTest`, the tests of a revocation; `revoked_phone_stays_on_offer.py`. The first version missed a member that had rejoined the team, where a second record has the same contact.

**Outcome.** Fixed by [facts](../facts.md). An offer is computed from all facts. Test: `OwnerDecisionTest.offeredDeviceThatIsReplacedAndThenRemovedIsNoLongerOffered`.
