# CA36: over 32 idle phones on a subnet replace each other's links without end

**Found by:** an independent test of the earlier fixes, by a model.

**Symptom:** With 34 idle phones, a relay evicted 19,504 blocks in 30 s, and a phone with a daily limit of 1 MB moved 32 MB.

**Cause:** [CA17](CA17.md) exempted links only at the relay. A phone still closed its oldest idle link for the 33rd peer, the relay's included. The
closed peer returned at once, got a padded first round, and replaced the next.

**Fix:** A link that is between rounds is suspended instead: it stays open without a slot, and frees its round's lists. Suspended links between phones
take turns for the slots when a round is due. A relay link needs none, so its timing still depends on no other link. A link that awaits its peer
within a round counts as idle only after 2 s without a record. Two designs were rejected. A back-off cannot tell a returning peer from a new one.
Exempting every phone link would keep up to 288 rounds' lists in memory.

**Cost:** A phone may have 288 open links; beyond that, peers replace each other again. Slots serve 16 suspended links a second, so a round with all of
a full subnet takes 16 s. A request or reply that arrives after the suspension waits for the next round. Every neighbor still gets its first round
and, at the daily limit, one every 30 minutes ([CA14](CA14.md)), so that traffic grows with the crowd.

**Test:** `CrowdTest`, and `EncounterFaultTest.newPeerReplacesALinkOnceTheSuspendedOnesAreAtTheirLimit`.
`phonesThatStayInRangeDoNotShutOutANewOne` now expects the new phone to be admitted at once, and no link to close.
