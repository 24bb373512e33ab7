# CA14: a link between phones ignores the owner's daily limit

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A link that stayed up went on at 32 kB/s after the limit.

**Cause:** The throttle shrank a round's lists and copies, but neither its padded direct slots nor the rate of rounds. Levels were shares of the
limit, and stayed so when the owner changed it.

**Fix:** At the limit a phone starts and answers one round every 30 minutes, unless it has written an envelope. It delays its hello, so this also
binds a peer that does not know the throttle. Closing the link was rejected, as the host would dial again. A new limit converts the levels.

**Cost:** At the limit, a neighbor's message waits up to 30 minutes. A new link still gets its first round.

**Test:** `UsageLimitsTest.linkThatStaysUpPausesAtTheLimitExceptForTheOwnersMessages`.
