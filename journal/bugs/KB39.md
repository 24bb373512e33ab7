# KB39: after a restore, a message shows `cancelled` although it has arrived

**Found by.** The review of the known issues of 0.5.0.

**Symptom.** The backup has a cancelled message, which the lost disk then sent again.

**Cause.** Only the lost disk had the receipt.

**Fix.** When a recipient learns of the author's restore, it repeats the receipt of each message that has arrived by a resend. Asking for the backup's cancelled messages by ID was not chosen: an ID is a hash of the text, so the recipient could test guesses of a message that was never sent.

**Cost.** 4 bytes for each resent message and restore. The message shows `cancelled` until the receipt arrives, which is not repeated if carriers lose it, and which a recipient with 0.5.0 does not send.

**Test.** `OpenRestoreBugTest.cancelledMessageThatTheLostDiskHasResentShowsAsDelivered`.
