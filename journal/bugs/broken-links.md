# Links that keep breaking drain a copy's weight (open)

- **Found by:** a lead of an independent test of the gateways and transports, by a model.
- **Symptom:** After repeated cuts of an uncapped link, a copy is no longer forwarded.
- **Cause:** The sender gives up weight when it sends, so each cut costs the copies in flight half of theirs.
- **Fix:** Not attempted.
- **Test:** `GatewayRoutingTest.copyOutlastsLinksThatBreakWhileItIsInFlight`, expected to fail.
