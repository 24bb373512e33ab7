# GR86: removing an unconfirmed holder does not block its phone

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** After a removal or a decline, a team brought the phone back as an established contact.

**Cause.** A block was kept only with a confirmed or a replaced device, and such a contact ([GR60](GR60.md)) has neither.

**Fix.** An unconfirmed device also keeps the block. After an unblock it is still only offered. A decline also took that missing key for the one of any other block without a key, and invited the contact again.

**Cost.** None.

**Test.** `HolderKeyTest.removedHolderIsBlockedAndStaysUnconfirmed` and `declineRemovesTheContactBesideABlockWithoutAConfirmedDevice`, `removed_holder_is_not_blocked.py`.
