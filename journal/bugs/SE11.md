# SE11: a list's member does not test its former home

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** After a move, a member got 3 of 3 direct messages and 0 of 3 list messages that were addressed to its former home.

**Cause.** A list's chains took their zones from the list's own channel, which announces none and so has no former ones.

**Fix.** They take them from the owner's contact channel, whose zones the owner addresses.

**Cost.** The list's addresses in each former zone, until the owner has confirmed the move.

**Test.** `GroupZoneTest.listMemberOpensAnEnvelopeForItsFormerHome`; `list_member_ignores_former_home.py`.
