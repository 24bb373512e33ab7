# ST75: a clock jump that was not committed is classified as downtime

**Found by.** Seeds 55033342 and 55043824 at f0c6d6f3: `P1: message ... was acknowledged, but is not in the outbox`.

**Symptom.** A full outbox evicted a pending message within its TTL: after 21 s of 10,800 s, and after 279 s of 600 s. Unlike in [ST74](ST74.md), the checker is right.

**Cause.** A full outbox frees space by `NodeClock.getEvictionSeconds`, which counts downtime at once, and a jump of the wall clock only after 72 hours of uptime.
In both seeds the running node detected a jump and staged its clock record, but the commit did not complete. The next `NodeClock` loaded the earlier record, and classified the lead as downtime.

| Seed | Jump | What interrupted the commit | State |
|---|---|---|---|
| 55033342 | 33.8 h | A full disk, after which the node reloaded itself in the same process | Fixed |
| 55043824 | 35.4 h | A power loss | Fixed in 0.6.0 |

**Fix for the reload.** The new `NodeClock` receives the one that it replaces. A lead is downtime only up to that instance's estimated time plus the monotonic time since, and the rest is a jump. No stored format changes.

**What stayed open in 0.5.0.** After a restart, the disk and the clocks are those of a device that was switched off for the length of the jump. That device must evict expired messages rather than refuse a send.
[The promises](../../docs/promises.md#clocks) allow this for a clock that changed while the device was off, but P1 and the checker do not. The checker is unchanged.

| Option | Cost |
|---|---|
| Evict by the confirmed time only | After real downtime, an outbox full of expired messages refuses sends for up to 72 hours of uptime |
| Commit the clock record as soon as a jump is detected | It shortens the interval, but a power loss during that commit, or a jump while the device is off, has the same result |

**Fix in 0.6.0.** The first option: `getEvictionSeconds` counts downtime, like a jump, only once it has lasted for the message's TTL in uptime. The earlier reasoning assumed that a refusal is forbidden, but an acknowledged message ranks above a new one.
The same holds for unread messages in a full inbox.

**Cost.** [SE6](SE6.md) returns: after a long power-off, an outbox that is full of expired messages refuses sends for their TTL, and an inbox that is full of unread ones defers new messages for their retention, unless the owner deletes or reads some. Alarms have their reserves.
Two tests of `PowerOffTest` demanded the eviction, and now demand the refusal, and the eviction after that uptime.

**Tests.** `PowerOffTest.startWithALateDateEvictsNothingFromAFullOutbox`, `OutboxCheckerTest.fullOutboxKeepsAMessageAfterAClockJumpAndAFailedCommit`, two reload tests in `NodeClockTest`, and seed 55033342 in `SimulatorTest`.
`SimulatorTest.clockJumpBeforeAPowerLossEvictsNoMessage` runs seed 55043824.
