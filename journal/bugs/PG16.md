# PG16: an invitation with an invisible character was refused

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** U+200B, U+00AD, U+200E or U+00A0 inside a pasted invitation failed its checksum.
- **Cause:** `Invitation.parse` ignored them, but the API had its own search for the URI, which cut the text there first. The earlier fix was tested only below the API.
- **Fix:** One parser: `Invitation.parse` removes those characters, and finds the URI's end by its checksum.
- **Cost:** None.
- **Test:** `PastedInvitationTest`, through the command line
