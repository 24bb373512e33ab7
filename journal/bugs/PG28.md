# PG28: Deleting a pending message did not say that its sending stops

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** "It is erased from this phone only", but a member whose copy had not left never got it.
- **Cause:** The dialog warned only while the whole message could be cancelled.
- **Fix:** Each pending message gets a text that says so.
- **Cost:** None.
- **Test:** `MessageTest`, the deletion of a message that leaves during the dialog. The finder's script still exits with 1, since it expects the behavior that the former text described.
