# CL26: a removed contact's messages stayed unread for ever

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `GET /v1/unread` counted them and named one as the newest, although no conversation showed them and no request could mark them.
- **Cause:** The count covered the whole inbox.
- **Fix:** It leaves out removed conversations. The messages stay unread, and count again after an unblock.
- **Cost:** None.
- **Test:** `UnreadTest.removedContactsMessagesAreNotCountedAsUnread`
