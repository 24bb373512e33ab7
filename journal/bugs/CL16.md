# CL16: a hub's empty rounds use up a capped gateway's allowance

**Found by:** an independent test of the clients and connectors, by a model.

**Symptom:** An idle link to a hub without a cap took 24 MB a day. Behind a backlog, a gateway spent each hour's share on the first round's padding.

**Cause:** Each side paced the link by its own cap. A round had a query that is all padding between zones, and direct slots for the nominal rate. The
pace assumed at least 5.4 MB a day.

**Fix:** The first frame states the cap, and both ends use the lower one. Between zones the query has its least size, the slots follow the cap, and
rounds are paced by the true cap, with a burst of half an hour's share.
That pace first held up a backlog too, although the allowance was free, so a round that was mostly copies is now followed at once.

**Cost:** In a busy village a gateway with a cap of 1 MB starts a round every 15 minutes; with 10 MB, every 90 s. A hub of 0.3.0 still ignores the
cap.

**Test:** GatewayTransportTest.hubWithoutACapStartsNoEmptyRoundsThatExhaustItsPeer (deleted in 2257983c) and
GatewayRoutingTest.emptyRoundsTakeLittleOfADailyCapAndDelayNoMessage (deleted in 2257983c).
