# GR27: a replacement by a phone that is already a member lists it twice in a team

**Found by.** An independent test of contacts, groups and restores in the candidate for 0.4.0, by a model.

**Symptom.** Every member listed the phone twice, and team messages stayed `sent`. After its leave, it was still a recipient.

**Cause.** The creator signed the phone's key into the replaced member's entry, beside the entry that it had.

**Fix.** The creator removes the replaced member instead, and the phone keeps its entry (`TeamRosters.followContacts`).

**Cost.** The other members know the phone under the name of that entry.

**Test.** `ReconnectionTest.memberThatTakesAnothersReplacementIsInTheTeamOnce`, `replacement_by_member_phone_lists_it_twice.py`.
