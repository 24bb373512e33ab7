# CH6: a resend reached a member that was blocked at the writing (fixed)

- **Found by:** The tester of the end-to-end layer.
- **Symptom:** After a second block and unblock, a message from the first block counted that member as missed.
- **Cause:** A contact remembered only its latest block.
- **Fix:** It keeps 16 earlier ones. Beyond that the oldest two merge, which withholds more, never less. Blocks that 0.5.0 has overwritten cannot be recovered.
- **Cost:** 8 bytes in the contact's record for each repeated block.
- **Test:** `TransientStateTest.onlyAMessageFromBetweenTwoBlocksIsMissedByTheBlockedMember`.
