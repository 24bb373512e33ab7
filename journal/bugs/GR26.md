# GR26: a re-invited former member is in a list twice, and cannot leave it

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Each message listed the member twice and stayed `sent`. After its leave, it was still a recipient.

**Cause.** The merge gave the former and the new member one contact, and the next change of members activated both.

**Fix.** The active member gets the contact, and the former one the removed duplicate, which nothing activates. Recipients are listed under the contact that they were merged into.

**Cost.** A restore of that member is not checked for the list's messages from its earlier membership.

**Test.** `ReconnectionTest.reinvitedFormerMemberIsInTheListOnce`, `reinvited_list_member_is_listed_twice.py`.
