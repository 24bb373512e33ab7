# OP75: undoing the office's move silenced the relays

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** After a restored directory had signed files without the move, relays went on reporting to the zone that the office had left again.
- **Cause:** The fix of [OP49](OP49.md) stored the file's zone over that of the invitation, and a merge kept the setting only from the winning file.
- **Fix:** A relay reads the zone from its file whenever it seals, and stores nothing. A merge names the zone if either file does.
- **Cost:** None.
- **Test:** `OfficeMoveTest.laterFileWithoutTheMoveRestoresTheInvitationsZone`, `DirectoryRestoreTest.mergeNamesTheOfficeZoneIfTheMissedFileDoes`
