# CA5: a kill loses a finished upload

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A relay that was killed 7 s after a visit had lost that visit's upload.

**Cause:** It appended an upload only at the next round or at the link's timeout.

**Fix:** It appends when the last requested block arrives. The phone's end record is no signal, because it precedes the upload.

**Cost:** None.

**Test:** `LongRelayLinkTest.finishedUploadSurvivesAKillWhileItsLinkIsOpen`.
