# PG26: The page dropped a new message whose text equalled an earlier one

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** A later "Yes" emptied the field, and nothing was stored.
- **Cause:** Two paths kept a used idempotency key. Leaving a conversation forgot an unconfirmed send, but not its key; that came with the fix of PG2. And a draft that was saved after its send was compared untrimmed with the trimmed message.
- **Fix:** The key of an unconfirmed send stays only with that wording, and returns to a retyped text only while that send is in progress. A first fix renewed it on leaving the conversation; a second independent test, by a model, lost the message by staying, or by leaving during the outage. The second fix gave the key back during any outage, and a third test lost the message in a later one. The node also compares the trimmed draft.
- **Cost:** A user who clears the text, and types it again, can send it twice; the page says that the first may have been sent.
- **Test:** `DraftTest.laterEqualTextIsNoRepeatOfAnAbandonedSend`, `draftThatIsSavedAfterItsSendIsDroppedAlthoughTheSendWasTrimmed`
