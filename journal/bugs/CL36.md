# CL36: An import printed a name that did not exist yet

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** `invite import` printed "Added NAME." for a phone that was a contact under another name.
- **Cause:** Only `invite accept` had the text for a reconnection.
- **Fix:** Both print through one method.
- **Cost:** None.
- **Test:** `NodeCommandsTest.importNamesTheContactThatAnInvitationReconnects`
