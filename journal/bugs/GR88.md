# GR88: a second invitation ends the recovery of a backup with only the first

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The contact stayed `invited`, and all messages expired.

**Cause.** A session kept only the latest invitation's chain.

**Fix.** It keeps the last three. Keeping only the first would strand an inviter that has removed the first contact.

**Cost.** Up to three small envelopes for a day without an answer, in place of one.

**Test.** `HolderKeyTest.firstInvitationIsRecoveredAfterASecond`, `second_invitation_drops_holder_key.py`.
