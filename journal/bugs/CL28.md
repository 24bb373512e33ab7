# CL28: a repeated export wrote another person's invitation

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** Between an interrupted `invite export` and its repeat, another export invited a person of the same name. Both files got one URI.
- **Cause:** The fix of [CL4](CL4.md) took every contact that was newer than the checkpoint for the export's own.
- **Fix:** Batches take effect whole and in order, so a repeat takes only the leading batches whose contacts all exist, and then rewrites the checkpoint. Other rows with a taken name are refused.
- **Cost:** After the user deletes or renames an invitation of the interrupted run, the rows from its batch on are refused, and `invite show` gives their URIs. Still undetected: another command that creates every missing name of the next batch, or a name during a run that is then interrupted.
- **Test:** `SpreadsheetInputTest.repeatOfAFailedExportOmitsLaterInvitationsOfTheSameNames`
