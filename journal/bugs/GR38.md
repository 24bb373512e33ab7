# GR38: a replaced phone that rejoins a team misses earlier members (open)

- **Found by:** an independent test of contacts and restores, by a model.
- **Symptom:** A member lists `bob` twice, and exchanges no team message with the phone's new user.
- **Cause:** The fix of [GR28](GR28.md) covers only the creator. A member's `DeviceIndex` maps the replaced key to its former contact.
- **Fix:** Not attempted. `wipe` gives a phone a new key before its next user.
- **Test:** `OpenContactBugTest.replacedPhoneRejoinsATeamUnderANewName`, expected to fail.
