# CA40: the time of the first direct slot shows that a phone is busy

**Found by:** an independent test of the latest fixes, by a model.

**Symptom:** A stranger timed hello to first slot over loopback, on 70 links each. The medians were 1.7 ms for an idle phone, and 2.4 to 2.6 ms with 400 pending channels; the busy phone was the slower in 91 to 95% of pairs.
Before the summary of [CA33](CA33.md), both took 1.1 to 1.2 ms. Not measured on a real network or a phone.

**Cause:** By reading, not profiled: `PendingChains` orders all active channels and gets up to 416 direct addresses before slot 0 leaves, while padding costs only random bytes.

**Fix:** None; open. A packet radio has no summary ([CA37](CA37.md)), and only orders the channels. These were rejected by argument, and none was built:

- Hashing a constant number of addresses is done already: the summary pads to 416 before it hashes. The difference precedes that.
- Dummy work for each missing channel would have to match the cost of cached and uncached addresses on every device.
- An address list that is kept between rounds is new state, which every change of a channel and of the epoch must update.

**Cost:** A peer can tell a phone with hundreds of pending channels from an idle one. The threat model says so.

**Test:** `first_slot_time_shows_busy_phone.py`. There is no unit test, since it would depend on timing.
