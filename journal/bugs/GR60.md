# GR60: a replaced holder of an invitation becomes the contact again after a restore

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Alice replaced the phone that had used her invitation, and restored a backup with only that invitation. That phone reconnected, and got a private message.

**Cause.** The restore undoes the replacement, and the invitation is open again. The first holder answers it by [K14](K14.md)'s chain.

**Fix.** The backup holds nothing that tells the first holder from the intended one, so the owner decides. The device connects as unconfirmed: the contact shows `reconnect_requested`, and private and list messages in both directions wait for `contact accept` or `contact replace`. A decline removes the contact.

**Cost.** One confirmation after each such recovery. `holder_key_is_cancelled_by_late_packet.py` expects a delivery without it. A restore within 3 days of the invitation's use can still get its message 1 from a carrier, and then connects without asking, as in 0.3.0.

**Test.** `HolderKeyTest.replacedHolderGetsNoMessageWithoutAConfirmation`, `replaced_holder_takes_over_contact.py`.

**Outcome.** Fixed by [facts](../facts.md). An invitation from a backup always needs `contact accept`. Test: `OwnerDecisionTest.replacedHolderOfARestoredInvitationGetsNothingWithoutAConfirmation`.
