# PG127: a departed worker's messages vanished from the page (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** A sync that deleted the row hid the conversation, unread messages included.
- **Cause:** The page lists no removed contact, since its own removal deletes the messages. A sync keeps them.
- **Fix:** With `include_departed`, the listing has each removed worker who has messages. The page shows them read-only.
- **Cost:** None.
- **Test:** `OfficePageTest.departedWorkersMessagesStayReadableUntilTheyAreDeleted`.
