# CT6: a rejected long text was sent

**Found by.** The tester of the clients.

**Symptom.** If the last cut left only a no-break space, `/send` answered `text_blank` after the worker had the text.

**Cause.** The splitter and the node had two definitions of a blank text.

**Fix.** Both use `MessageText.isBlank`, and the parts are [stored together](CN15.md).

**Cost.** None.

**Test.** `TextSplitterTest.invisibleCharactersGiveNoBlankPart`.
