# PG5: a removed contact stayed on the page

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** A contact who had written in a team stayed "Connected", with its last private text, until a reload.
- **Cause:** The listing left out a removed contact without messages, and relied on its record's deletion to force a complete listing. A team message keeps that record.
- **Fix:** A listing of changes reports every removed contact that changed.
- **Cost:** None.
- **Test:** `GroupTest.removedContactThatWroteInATeamLeavesTheScreen`
