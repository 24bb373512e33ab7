# PG1: the page sent a wording that the user had replaced

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** "50 doses" stood in the field under "Not sent yet", and "20 doses" was delivered after the daemon's restart.
- **Cause:** An edit withdrew a send only if the page had already noticed an outage, which takes 2.5 s.
- **Fix:** The flag is gone. Each attempt first waits for a session, and is dispatched only if the field still shows its text. If an earlier attempt is confirmed after an edit, the page quotes what went. Locking the field from the tap on was rejected: it drops the keystrokes of the next message.
- **Cost:** None.
- **Test:** `DraftTest.editBeforeTheConnectionFailsWithdrawsTheOldText`, `editThatCameTooLateIsReportedAndKept`
