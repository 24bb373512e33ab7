# KB12: a gateway above its cap sends only copies that are about to expire

- **Found by:** the developer of [custody](../gateway-custody.md), a model, by reasoning.
- **Symptom:** If the load exceeds the cap for days, the earliest deadline is always within the next hours, and the cap is spent on copies that no phone delivers in time.
- **Cause:** The order by deadline is best only while every copy can be sent.
- **Fix:** While more than a day's cap waits, a copy goes last if it has less than 24 h left, plus an hour for each unit of its overland route's cost (at most 24). None is dropped.
- **Cost:** In such a backlog a message with a short lifetime waits behind the others. The 24 h follow the routing model, in which a copy then has 98% of its chance in its own zone, against 3% with 2 h; no replay has measured them. A cap at the exit is not covered, since its backlog waits at the hub in one order.
- **Test:** `GatewayStallTest.copiesThatAreAboutToExpireGoLastOnlyInABacklogAboveTheDailyCap`
- **Wrong guesses:** Skipping such copies always, as first proposed, would lose them where a short backlog has time for all.
