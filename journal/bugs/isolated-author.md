# isolated-author: an author that meets only visitors or gateways never counts as isolated

**Found by:** a lead of an independent test of the carrying core, by a model.

**Symptom:** Such an author never uploaded its messages for its own zone, although no peer could take them to the relay.

**Cause:** Any `worker` link restarted the 12 h, but a peer without the zone key cannot use the relay.

**Fix:** Only a `resident` link restarts them. Uploading every message that is 12 h old was rejected: a relay that lists nothing could then make any
author upload.

Nor does a resident whose claim says that it has been near no relay for about 2 days restart them, for an author that is at a relay's site in a network with several zones.
That claim follows from fixes, so no relay can influence it. Requests on slow links keep the stricter rule.

**Cost:** These authors join those whose block a relay can connect with a recipient's request on a slow link; otherwise their messages would not reach the relay.
An author whose residents are within 1 km of the relay and never link with it still does not upload. No rule can cover that: only links would show it, and a relay that
refuses all other phones could then make any author upload.

**Test:** `RelayLinkTest.authorThatMeetsOnlyPhonesWithoutTheZoneKeyCountsAsIsolated` and `authorAtTheRelayUploadsIfItsOnlyNeighborStaysAwayFromIt`;
`authorUploadsIfItsOnlyNeighborIsNearTheRelayAndNeverLinksWithIt` is expected to fail.
