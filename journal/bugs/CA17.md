# CA17: an idle crowd overwrites a relay's log every minute

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** With 36 idle phones in range, a relay evicted 2,756 blocks and sent 281 MB in 45 s.

**Cause:** The 33rd phone replaced an idle link. The replaced phone returned with 120 blocks of padding, and replaced the next.

**Fix:** At a relay, a link whose upload is complete no longer counts toward the 32 encounters; 256 such links may stay, which covers a subnet. A
relay cannot tell a returning phone from a new one, so a smaller upload or a back-off at a full table would have hit every passing carrier too.

**Cost:** A relay may have 288 open links. Beyond that, phones replace each other again. For phones that also reach each other, see [CA36](CA36.md).

**Test:** `EncounterFaultTest.idleCrowdStaysConnectedToARelayAndShutsOutNobody`.
