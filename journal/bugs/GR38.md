# GR38: a replaced phone that rejoins a team misses earlier members

- **Found by:** an independent test of contacts and restores, by a model.
- **Symptom:** A member lists `bob` twice, and exchanges no team message with the phone's new user.
- **Cause:** The fix of [GR28](GR28.md) covers only the creator. A member's `DeviceIndex` maps the replaced key to its former contact.
- **Fix:** If the roster shows that its creator knows of the replacement, a member with the replaced key is a new contact (`TeamContacts.isReusedDevice`). Declining the former user's new phone then no longer returns to the reused one.
- **Cost:** A team that has never had the former user does not show that knowledge, so the phone stays cut off there, as a stolen one must.
- **Test:** `ContactIdentityTest.replacedPhoneRejoinsATeamUnderANewName`.
