# CL57: `can_resend` was true for a message whose resend is refused

- **Found by:** independent tests of teams under load, by a model.
- **Symptom:** After the contact's or the author's removal, or after 30 days, the API said `can_resend` and the page offered "Send again", which ended in a 409.
- **Cause:** The JSON view derived the flag from the message's state, and knew none of the resend's other conditions.
- **Fix:** `SentMessageViews` runs the resend's own checks. The page had used the flag for "Delivered, not to all", and now uses the new `missed_count`.
- **Cost:** A listing runs those checks for each failed message. A lack of space and an untrusted clock still refuse a resend, as they refuse any send.
- **Test:** `CanResendTest`, `MessageCommandsTest.messageToARemovedContactCannotBeResent`
