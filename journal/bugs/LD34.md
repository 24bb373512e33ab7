# LD34: a cursor between two lost messages repeats one resend, and misses the other

**Found by.** An independent test of contacts and restores, by a model.

**Symptom.** A program had paged Carol's message, but not Bob's, when the disk was lost. Bob resent first. The cursor returned Carol's again, and Bob's never.

**Cause.** Resends take the skipped numbers in their order of arrival ([LD30](LD30.md)).

**Fix.** Open. Only the lost disk knew which message had which number: both orders of arrival leave the same backup, cursor and senders, and need opposite answers.
An exact fix needs the number in each receipt, which would show a contact how many other messages the node handles. New numbers for all resends trade the loss for LD30's repeats.

A refusal cannot be limited to such cursors. The outbox takes numbers from the same counter, so a cursor that had returned all of two lost messages equals one that had returned one, after a lost send.
Refusing every cursor from the lost disk would stop each program that pages across a restore.

**Cost.** Such a message is unread in its conversation, and in a listing from 0.

**Test.** cursorBetweenTwoLostMessagesReturnsOnlyTheSecond (since f9dde649: `RestoreRepeatTest.cursorBetweenTwoLostMessagesRepeatsNeitherAndCanTellThemByTheirFirstIds`) is expected to fail.

**Outcome.** Fixed by [message identities](../message-identity.md). Every arrival takes a new number. A cursor omits possible duplicates, or returns them on request with their `first_id`. Test: `RestoreRepeatTest.cursorBetweenTwoLostMessagesRepeatsNeitherAndCanTellThemByTheirFirstIds`.
