# LD33: a cursor that starts after a restore skips the resend of a lost message

**Found by.** An independent test of contacts and restores, by a model.

**Symptom.** A program paged a restored inbox from 0, and read one new message. It never got a later resend, whose sender saw `delivered`.

**Cause.** The fix of [LD30](LD30.md) numbers such a resend below every message since the restore.

**Fix.** After one new message, a new cursor and one from the lost disk are the same number, so the node records which kinds it has seen since the restore.
If a cursor has passed the skipped numbers, and none came from the lost disk, the resend takes a new number. Undoing LD30 would repeat every resend for every program that survives a restore.

With both kinds in use, no answer is right: the two clients send the same request, and need opposite answers. A refusal would stop both, also the one that is promised to survive a restore.
A cursor could carry its kind, but 0.3.0 documents it as the message's own `sequence_number`, which must be the same for every client.

**Cost.** Two flags, which a kill loses until the next commit. My first version committed them at once, and so failed a listing on a read-only disk. With both kinds in use, the new cursor still misses the resend. One from the lost disk repeats it,
if it is first used after both another client's listing and the resend.

**Test.** cursorThatPredatesALostMessageReturnsItsResend (since f9dde649: `RestoreRepeatTest.cursorThatPredatesALostMessageReturnsItsResendOnRequest`) and `cursorOfTheLostDiskSkipsAResendThatFollowsANewMessage`. `newCursorBesideOneOfTheLostDiskReturnsAResend` is expected to fail.

**Outcome.** Fixed by [message identities](../message-identity.md). The node no longer guesses which kind of cursor is in use. Each omits possible duplicates, or returns them on request. Test: `RestoreRepeatTest.newCursorBesideOneOfTheLostDiskReturnsAResendOnRequest`.
