# K15: a lost response consumes a message for `receive`, or loses invitations

- **Found by:** an audit of the documents' promises, by a model.
- **Symptom:** After a crash in `receive`, the message is only in `inbox`. A lost batch response lost up to 50 invitation URIs of an export.
- **Cause:** The node cannot know whether its response arrived. Handing the message out again would repeat it in one of the two cases.
- **Fix:** None is possible for `receive` under at-most-once; paging with `after` sees every message once. The export is fixed by [CL4](CL4.md).
- **Test:** `SpreadsheetInputTest.repeatOfAFailedExportWritesTheInvitationsOfBothRuns`
