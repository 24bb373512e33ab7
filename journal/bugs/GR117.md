# GR117: a team never connects a third phone to a member that knows the first two

- **Found by:** an independent test of the core through clients' requests, by a model.
- **Symptom:** The contact showed no problem, team messages expired both ways, and private messages reached the replaced second phone.
- **Cause:** The member ID found the contact by its first phone. Its current phone was none that the roster had named, so nothing switched or held it.
- **Fix:** The team's phone is offered, unless its entry is older than the owner's replacement. The offer ends if the team later names the contact's own phone, or revokes the offered one ([GR136](GR136.md)). Open if the contact's name differs from the team's: an offer without that check named another person's phone ([GR132](GR132.md)). A switch was rejected: nothing shows which phone is later, and an outdated creator would cut the right one off.
- **Cost:** Messages wait for `contact accept` or `contact decline`.
- **Test:** `CompetingDeviceTest`, where `competingDeviceIsOfferedForAContactWithAnotherName` is expected to fail. `third_phone_never_connects_in_team.py` expects a switch, and so still fails, now with the offer and without the leak.

**Outcome.** Fixed by [facts](../facts.md). The successor of a contact's replaced device is offered, whatever the names. Test: `CompetingDeviceTest.competingDeviceIsOfferedForAContactWithAnotherName`.
