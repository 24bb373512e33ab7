# broken-links: links that keep breaking drain a copy's weight

- **Found by:** a lead of an independent test of the gateways and transports, by a model.
- **Symptom:** After repeated cuts of a link, a copy was no longer forwarded.
- **Cause:** The sender gives up weight when it sends, so each cut cost the copies in flight half of theirs.
- **Fix:** When a link ends, the copies in its unacknowledged records regain the weight that they gave. Restoring all that was sent since the link was last idle was rejected:
  most encounters end in a cut, so most transfers would duplicate weight. The first version threw on a record that the simulator had altered; such a record now restores nothing.
- **Cost:** A copy that arrived, and whose acknowledgment was lost, counts twice. With [CA1](CA1.md) and [isolated-author](isolated-author.md), on `highlands` at scale 0.02 with
  `--hardware android` (one run each): 67.50% before and 67.71% after within 24 h, 98.01% and 97.94% within the TTL, and 5.56 and 5.64 minutes of BLE for each phone and day.
  Without CA1's rotation: 67.40%, 97.90% and 5.60 minutes. The spread between seeds was not measured.
- **Test:** GatewayRoutingTest.copyOutlastsLinksThatBreakWhileItIsInFlight (deleted in 2257983c), which now also closes the sender's end, as a host does. A second test, over a radio link, passed without the fix and was deleted. A sender that is killed is not tested.
