# GR78: a rejected holder of an invitation takes the contact after a restore

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Carol had got `invitation_used`, and a team connected her to Alice. After Alice's restore, she stated her key for Bob's invitation.

**Cause.** [GR59](GR59.md) kept the holder's chain across sessions, whether or not the inviter had answered.

**Fix.** Only the chain of an answered invitation outlives its session. That also covers a holder that removes and unblocks the inviter before the rejection arrives.

**Cost.** A true holder that starts over before it has the reply loses that recovery.

**Test.** `HolderKeyTest.secondHolderDoesNotTakeTheContact`, `rejected_holder_takes_over_contact.py`.
