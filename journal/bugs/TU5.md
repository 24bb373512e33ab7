# TU5: after a restore, an unblock succeeded and the returned block came back

**Found by.** The tester of upgrades.

**Symptom.** `contact unblock` exited with 0, and the contact stayed blocked.

**Cause.** The fix of [TT4](TT4.md) keeps a block pending during a catch-up. It applied to a contact by its device, but an Unblock ended it only by the contact's ID, which a restore can change.

**Fix.** An Unblock also supersedes a block of the same device.

**Cost.** None.

**Test.** `LostDecisionTest.unblockDuringACatchUpEndsTheBlockOfAContactThatTheBackupLacks`.
