# OP66: a village that one copy moves and renames, and the other revokes, loses its relay

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The merge took it for another village, and revoked its relay and its new code.
- **Cause:** Its name, its position and its code's holder number all differed.
- **Fix:** The relay's certificate number identifies a village too.
- **Cost:** Without a provision that both copies know, the village still counts as a new one, and needs a new code.
- **Test:** `DirectoryRestoreTest.revokedVillageThatTheOtherCopyMovesAndRenamesKeepsItsRelay`
