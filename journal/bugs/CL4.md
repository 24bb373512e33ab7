# CL4: a failed export lost its invitations

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** After Ctrl-C, `invite export` left an empty file and 300 invitations that a repeat refused.
- **Cause:** The URIs were only in memory until the end, and a repeat could not tell them from earlier invitations of other people with the same names.
- **Fix:** A checkpoint file in the data directory lists the contacts from before the export, so a repeat exports the newer ones. The output appears only at the end, and only if it holds an invitation. Exporting any unanswered invitation of that name was rejected: it would give two people one invitation.
- **Cost:** Two listings of the contacts for each export.
- **Test:** `SpreadsheetInputTest.repeatOfAFailedExportWritesTheInvitationsOfBothRuns`, `exportOfOnlyRefusedRowsLeavesNoFile`
