# PG13: the view jumped up after a reply

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** Below 40 unread messages, the reply scrolled out of view at the next change.
- **Cause:** A view at the end stops at the first unread message, so that a burst is not skipped. It took the half-hidden one at the top of the screen for new.
- **Fix:** It stops only at messages that came after the user last saw the end.
- **Cost:** None.
- **Test:** `UnreadTest.viewStaysAtTheReplyBelowManyUnreadMessages`
