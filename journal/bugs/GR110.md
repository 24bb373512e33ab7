# GR110: a kill during a confirmation's merge leaves a dead contact (open)

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** The contact shows `established`, but refuses sends and a second confirmation, and its held messages expire. The other contact of that phone still works.
- **Cause:** A merge that does not fit one commit saves the contact with neither its offer nor a session, and no start resumes it.
- **Fix:** Not attempted yet.
- **Cost:** None.
- **Test:** `ReplacedMemberTest.contactWorksAfterAKillDuringTheMergeOfAConfirmation`, which is expected to fail.
