# CN2: the replacement of an exit gets no repeat

- **Found by:** the tester of the connectors, a model.
- **Symptom:** An exit was lost, revoked and replaced while the origin was offline. 0 of 20 acknowledged messages arrived.
- **Cause:** An acknowledgment flag did not say which gateways it held for. Only the replacement's one epoch packet voided it, and the origin discarded that packet ([CN12](CN12.md)). A replacement that had restarted once, and a revocation without a replacement, voided nothing at all.
- **Fix:** The ledger stores each gateway's zone. At every load the origin compares that with the network file, and repeats to each gateway that is new, or that takes over from one that is gone. See [the design](../gateway-confirmations.md).
- **Cost:** About 14 bytes of the ledger for each gateway. A gateway that takes over gets its own acknowledged copies again too, once.
- **Test:** `AcknowledgmentTest.replacementOfAnExitGetsItsCopiesFromAnOriginThatWasOffline`, `nextNearestGatewayGetsTheCopiesOfAnExitThatIsRevokedWhileTheOriginIsStopped`, `CustodyConvergenceTest`
