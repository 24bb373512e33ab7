# CL30: a repeated export refused its own invitations

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** After the contact with a refused name was renamed, the repeat wrote 901 of 1,500 rows.
- **Cause:** The fix of [CL28](CL28.md) took a batch with a free name for one that had not run.
- **Fix:** The checkpoint lists the rows whose names were taken, in place of contact IDs.
- **Cost:** None.
- **Test:** `SpreadsheetInputTest.repeatOfAFailedExportInvitesANameThatHasBecomeFree`
