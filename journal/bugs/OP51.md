# OP51: a renaming in one copy and a new position in the other make two villages

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** The merge signed Ford and Bridge, 220 m apart, and revoked the relay.
- **Cause:** It recognized a village only by its name or its exact position.
- **Fix:** Rows are not combined ([OP50](OP50.md)), and two states' villages are matched by holder number first.
- **Cost:** As for OP50.
- **Test:** `DirectoryRestoreTest.villageThatOneCopyRenamesAndTheOtherMovesKeepsItsRelay`, `villageThatOneCopyMovesAndThenRenamesKeepsItsCode`
