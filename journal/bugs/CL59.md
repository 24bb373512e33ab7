# CL59: one idle visit uses a relay's hour of airtime (open)

- **Found by:** an independent test of the clients and connectors, by a model.
- **Symptom:** At SF7 and 1%, a phone without messages was linked for 60 s. The relay used 35.7 of its 36 s, and the next recipient got no link.
  At SF9 and 1%, the first page's decoys take 18 of 28 frames, and the link times out in the pause. So a recipient that stayed for 6 h never got the eighth-newest block.
- **Cause:** The relay lists 45 indexes in 5 pages, and a phone requests 2 blocks after each page, decoys if need be. The duty cycle shrinks the pages, but not the requests.
- **Fix:** None. One page for the whole list lowered the visit to 21.1 s, which still allows only one visit an hour. It was undone: a recipient could then request 2 blocks a round in place of 10,
  and a visit that ends within the 4 kB page would get nothing. Without decoys, the relay would learn which block a phone needs.
- **Cost:** A relay whose visitors come by radio needs a higher duty cycle.
- **Test:** `RadioRelayAirtimeTest.idleVisitOfOneMinuteLeavesARelayHalfOfItsAirtime`, which is expected to fail.
