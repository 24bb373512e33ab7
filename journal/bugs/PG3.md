# PG3: two tabs each had their own draft

- **Found by:** an independent test of the chat page, by a model.
- **Symptom:** A send in one tab erased the other's draft, or the second tab sent the old wording after its correction.
- **Cause:** A tab read the stored draft once, and wrote an empty one after each send.
- **Fix:** A tab without unsaved edits loads the stored text and key after each change of the conversation, and saves when it loses the focus. After a send it erases only a draft with its own key.
- **Cost:** One small request per change of a conversation that has a draft. Of two edits during one outage, the later save wins.
- **Test:** `DraftTest.tabsShareOneDraft`, `sendKeepsADraftThatAnotherClientStoredMeanwhile`
