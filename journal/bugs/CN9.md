# CN9: no repeat between the gateways of one zone

- **Found by:** the tester of the connectors, a model.
- **Symptom:** One of two gateways of a zone lost its disk, and never got the 20 messages that phones had given the other.
- **Cause:** A repeat cleared acknowledgment flags, and skipped a gateway of the same zone because that flag also protects arrivals.
- **Fix:** During its repeat such a gateway gets every copy for the exit, whatever the flag, as with a shared key.
- **Cost:** It gets the arrivals twice: from their origins, and from the other gateway.
- **Test:** `AcknowledgmentTest.gatewayThatLosesItsDiskGetsTheCopiesOfTheOtherOneInItsZone`, `CustodyConvergenceTest`
