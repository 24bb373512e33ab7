# CL44: light copies reach a hub and never leave it

- **Found by:** a lead of an independent test of the gateways and the radio, by a model.
- **Symptom:** In a test with nodes in one process, copies crossed a capped link to a hub, and stayed there.
- **Cause:** A hop halves a copy's weight, and only a zone nearer to the destination renews it. A hub's zone is no nearer, so the copy fell below the next link's price.
- **Fix:** A copy from a gateway link is renewed as it would be at the gateway that is nearest to its destination.
- **Cost:** Such a copy is renewed twice, which leaves its weight nearer to 1.
- **Test:** GatewayHubTest.lightCopiesThatReachAHubAlsoLeaveIt (deleted in 2257983c)
