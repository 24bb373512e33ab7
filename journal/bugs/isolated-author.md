# isolated-author: an author that meets only visitors or gateways never counts as isolated

**Found by:** a lead of an independent test of the carrying core, by a model.

**Symptom:** Such an author never uploaded its messages for its own zone, although no peer could take them to the relay.

**Cause:** Any `worker` link restarted the 12 h, but a peer without the zone key cannot use the relay.

**Fix:** Only a `resident` link restarts them. Uploading every message that is 12 h old was rejected: a relay that lists nothing could then make any
author upload.

**Cost:** An author whose only resident peer never visits the relay still does not upload.

**Test:** `RelayLinkTest.authorThatMeetsOnlyPhonesWithoutTheZoneKeyCountsAsIsolated`.
