# SE25: each start of a stationary phone claims a relay visit of a day ago

**Found by.** an independent test of weeks of use across zones, by a model.

**Symptom.** An author whose only neighbor was switched off each night never counted as [isolated](isolated-author.md), and did not upload.

**Cause.** A stated position is restored before the saved stay, and made the node skip all of that stay, including the time of the last visit to a site.

**Fix.** That time is restored unless the present fix is near a site.

**Cost.** None. A phone without a saved stay still starts at a day, like a new one.

**Test.** `RelayLinkTest.restartOfAStationaryNeighborIsNoVisitToTheRelay`; `restarted_neighbor_counts_as_relay_visitor.py`.
