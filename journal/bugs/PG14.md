# PG14: a message's details did not update

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** They said "Waiting", and offered Do not send, after the delivery.
- **Cause:** The dialog was built once.
- **Fix:** It reloads the message and its recipients after each change, and closes when the message is deleted or sent again. For that, every sent message of the API has `can_cancel` and `can_resend`.
- **Cost:** Up to two requests per change while the dialog is open.
- **Test:** `page.MessageTest.openDetailsFollowTheMessage`, `page.GroupTest.openDetailsFollowEachMember`
