# K81: a restart forgets the usage of earlier stays

**Found by:** a review of the documents against the code, by a model.

**Symptom:** A phone could exceed its airtime and flash limits by restarts, by relay visits, and by changing zones.

**Cause:** The saved state had the levels of the current stay only.

**Fix:** It now also has those of the zone. The other two parts cannot be fixed without a leak: if the limit bound relay links, or outlasted a zone, a
relay or a peer could drain a phone and then recognize it by its silence. Relay visits do count against links with phones.

A trial build did not sign its visit at the limit, as a phone without a fix does not. That kept the limit, and `RelayLinkInvariantTest` failed on both link types: a relay
told the phone with a low limit from the others by its first records. It would also stop all delivery to a phone that meets only a relay.

**Cost:** 12 bytes of saved state.

**Test:** `UsageLimitsTest.restartsBetweenStaysInOneZoneDoNotResetTheLimits`; `airtimeLimitBindsRelayVisits` is expected to fail.
