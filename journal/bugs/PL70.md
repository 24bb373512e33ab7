# PL70: the recipe omitted two of RapidPro's limits

**Found by.** The tester of outside platforms.

**Symptom.** A proxy on the LAN gets no request, and a 401 is not retried.

**Cause.** Courier's `DisallowedNetworks` has the private ranges by default, and `ErrorFromResponse` retries only a failed connection, 5xx and 429.

**Fix.** docs/bridge.md states both.

**Cost.** None.

**Test.** None; both were read in the source of courier 26.3.101.
