# CL28: a repeated export wrote another person's invitation

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** Between an interrupted `invite export` and its repeat, another export invited a person of the same name. Both files got one URI.
- **Cause:** The fix of [CL4](CL4.md) took every contact that was newer than the checkpoint for the export's own.
- **Fix:** The node stores an idempotency key with each invitation, and the checkpoint holds only the random prefix of the rows' keys. A repeat asks again under each name in use, and gets only its own invitations.
- **Earlier fix:** Before each batch, the checkpoint records the IDs of the contacts that the export has created, and that batch's rows. A repeat takes those contacts, and the batch's only if all exist,
  since a batch takes effect whole. Other rows with a taken name are refused. The first fix applied the second rule to every batch, so a last batch of one row could still take another person's invitation.
- **Its cost:** One fsync for each 50 rows. Only the batch that was in progress stays ambiguous: its rows are refused if the user deletes or renames one of its invitations (`invite show` gives their URIs),
  and they are taken if it never reached the node and another command then creates all of its names. Only an idempotency key that the node stores with each invitation could tell these apart.
  Rejected without a trial: letting the export choose the contact IDs, which needs no stored field. The node forgets a removed contact, so it could not refuse a client that reuses an ID.
- **Test:** `SpreadsheetInputTest.repeatOfAFailedExportOmitsLaterInvitationsOfTheSameNames`, `repeatOfAFailedExportOmitsALaterInvitationThatFillsTheNextBatch` and `repeatOfAFailedExportIdentifiesTheInvitationsOfFinishedBatches`;
  `repeatOfAFailedExportOmitsLaterInvitationsOfAllNamesInItsLastBatch` failed with the earlier fix.
