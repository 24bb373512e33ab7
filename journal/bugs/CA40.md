# CA40: the time of the first direct slot shows that a phone is busy

**Found by:** an independent test of the latest fixes, by a model.

**Symptom:** A stranger timed hello to first slot over loopback, on 70 links each. The medians were 1.7 ms for an idle phone, and 2.4 to 2.6 ms with 400 pending channels; the busy phone was the slower in 91 to 95% of pairs.
Before the summary of [CA33](CA33.md), both took 1.1 to 1.2 ms. Not measured on a real network or a phone.

**Cause:** `PendingChains` orders the active channels and reads up to 416 direct addresses before slot 0 leaves, while padding costs only random bytes. A profile shows no hot spot: the time is spread over the walk through
the channels. Slot 1 also depends on their number, because the request hashes every expected address.

**Fix:** None; open. Since [CA18](CA18.md) the summary lists idle channels too, so the time now shows mainly how many channels a phone has, and less how many are pending.
The table has the processing time that 400 channels add to that of 10 idle ones, in µs. Each cell is the range of three runs on a loaded server, each run the median of 500 links.

| | Slot 0, all idle | Slot 0, all pending | Slot 1 |
|---|---|---|---|
| Before CA18 | 9 to 17 | 262 to 490 | 27 to 43 |
| Now | 172 to 272 | 255 to 434 | 22 to 36 |
| With the address list [cached between rounds](../harnesses/cached_direct_summary.patch) | 41 to 72 | 205 to 259 | 28 to 47 |

- The cache was rejected. It leaves half of the difference, since the offer still orders the active channels, and all of slot 1's. The trial also omits the invalidation that a pause, a suspension and a new handshake need, and a stale list would miss a direct delivery.
- Sending slot 0 at a fixed time was not built. The work still blocks the event loop, which a peer can time with any other frame or a second link.
- Dummy work for each missing channel was not built. It would have to match the cost of cache misses on every device.
- Hashing a constant number of addresses is done already. The difference precedes that.

On a `worker` link the same interval now has an unconditional fsync ([CA20](CA20.md)). Its jitter should raise the number of links that an attacker needs; that was not measured. A packet radio has no summary ([CA37](CA37.md)).

**Cost:** A peer can tell a phone with hundreds of channels from one with few. The threat model says so.

**Test:** [SlotTimes.java](../harnesses/SlotTimes.java). There is no unit test, since it would depend on timing.
