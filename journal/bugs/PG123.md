# PG123: an office's unread messages were below its teams (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** With 5,000 staff, an unread message was at row 302.
- **Cause:** Each conversation that could not be written to was sorted first, as one that needs a decision.
- **Fix:** Only an introduction, or a problem that the owner must answer, is. Departed colleagues and deserted groups are not.
- **Cost:** None.
- **Test:** `OfficePageTest.unreadMessageIsAboveTheTeamsThatTheOfficeCannotRead`.
