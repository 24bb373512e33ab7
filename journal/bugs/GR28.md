# GR28: inviting a replaced phone keeps the member's new phone out of the team

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** The creator replaced Bob's phone, and invited the old one as `dave` before the new one connected. The team listed `dave`, and the new phone never joined.

**Cause.** A member was bound to the contact that has its entry's key, also if the creator had revoked that key.

**Fix.** At the creator, a member with a revoked key stays with the contact that replaced that key (`TeamContacts.updateContact`).

**Cost.** None.

**Test.** `ReconnectionTest.replacedPhoneUnderANewNameDoesNotTakeTheMembership`, `reused_phone_keeps_replacement_out_of_team.py`.
