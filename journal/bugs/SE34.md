# SE34: after a clock step, expired messages fill the outbox

- **Found by:** an independent test of variants of earlier bugs, by a model.
- **Symptom:** A computer started with the time of its shutdown, and was then set five weeks ahead. From day 26 it refused every send.
- **Cause:** The step is confirmed after 30 days, and until then no message written after it counted as expired ([SE6](SE6.md)).
- **Fix:** A full outbox or inbox counts each jump after 72 hours of uptime. This holds for a wrong date too: a message from before the jump is then past the longest TTL, and a later one has the jump in its expiry. The hour is stored, because deriving it from a lead's size and due hour is wrong for two merged jumps.
- **Cost:** 4 bytes of the clock record for each unconfirmed lead.
- **Test:** `PowerOffTest.messagesWrittenAfterAClockStepFreeTheOutboxAfterTheirTtl` and `secondClockStepEvictsNothingWithin72Hours`
