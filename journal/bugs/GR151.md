# GR151: an original and its restored copy both hand out a list's message

**Found by.** The [audit of the tests](../test-audit.md), by a model.

**Symptom.** Both returned the message from `receive`, unmarked, although the owner knew of the restore when it wrote. That broke P3.

**Cause.** The copy got the list's key from an unused day on, but it was the same ratcheted chain that the original had.
Reading the code showed a second path: a departure was recorded only for the members of that envelope's zone. If the owner learned of a restore between two zones' departures, the copy got an unmarked message,
and the original could open the second envelope. A lost disk that had moved to the first zone could open that one too.

**Fix.** Only the present incarnations of the members may have the key, so a restore drops it as a removal does. It is dropped in the commit that applies the reset, because an envelope could leave before the next sealing.
A departure to any zone counts for every holder of the key, though a member's state is `sent` only after its own zone's.

Keeping the key and marking the restored member's messages would hide all of them from `receive`. Sending that member copies for ever would leave the original reading.

**Cost.** The next message after any number of restores or reconnections needs one key notice for each member. A member that is removed after another zone's envelope has left is `unconfirmed`, no longer `cancelled`.

**Test.** `RestoreRepeatTest.originalAndItsCopyHandAListMessageOutOnlyOnceInAll`; `ListDeliveryTest.originalCannotOpenAMessageThatHadNotLeftWhenTheOwnerLearnedOfTheRestore`, `restoredMemberGetsAMarkedCopyIfOnlyAnotherZonesEnvelopeHadLeft`.
