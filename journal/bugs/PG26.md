# PG26: The page dropped a new message whose text equalled an earlier one

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** A later "Yes" emptied the field, and nothing was stored.
- **Cause:** Two paths kept a used idempotency key. Leaving a conversation forgot an unconfirmed send, but not its key; that came with the fix of PG2. And a draft that was saved after its send was compared untrimmed with the trimmed message.
- **Fix:** Forgetting a send renews the key unless the field still has that text. The node also compares the trimmed draft.
- **Cost:** None.
- **Test:** `DraftTest.laterEqualTextIsNoRepeatOfAnAbandonedSend`, `draftThatIsSavedAfterItsSendIsDroppedAlthoughTheSendWasTrimmed`
