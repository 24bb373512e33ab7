# K104: the screen tour failed now and then

- **Found by:** CI, under load.
- **Symptom:** `ScreenTourTest` expected a tap on `contact.clear`, and the page showed the conversation.
- **Cause:** "Replace their phone" loads the messages in transit before its dialog opens. The test pressed Back without waiting for the dialog, so on a slow machine it left the contact's screen. The page then opened the dialog over the conversation, as it would for a user. A delay of 300 ms on that request failed 3 of 3 runs with the same message.
- **Fix:** The dialog opens only if its screen is still shown. The tour waits for each history entry that it adds or leaves.
- **Cost:** None.
- **Test:** `page.ContactTest.slowReplacementDialogDoesNotOpenOverAnotherScreen`
