# XA6: a refused position kept an alarm from leaving (fixed; the refusal stays)

**Found by.** The tester of the fix of [K42](K42.md), on real daemons with a full disk.

**Symptom.** Positions took `incoming-alarm-reserve`, a restart freed its rest, and another program took that. The next position was refused. An alarm was stored in the intact `alarm-reserve`, and stayed `queued` beside its recipient in the new zone.

**Cause.** A position could use only the first file, and nothing repeated a refused one once the alarm had made space.

**Fix.** `PositionUpdater` lets a position use `alarm-reserve` while an alarm is queued ([XL2](XL2.md)). It keeps the latest refused position in memory, and applies it when an alarm is queued.

| Rejected | Why |
|---|---|
| Any position may use `alarm-reserve` | The next restart frees that file too, and the alarm itself is refused |
| Confirming a position that is only in memory | A kill loses it, and continues the stay in the old zone |
| Keeping the rest of a reserve across a restart | Not tried. An encrypted store copies its last segment after each start, which needs other blocks, so it would help only unencrypted ones |

**Wrong guess.** That the due tasks suffice for the repeat. They run every 5 minutes, so the unit test passed and real daemons failed. It now also counts as remaining work, and precedes each encounter.

**Cost.** Without an alarm the position is still refused, as in K42. A refused request thus has a later effect, and an old fix then counts as new. A restart forgets it; the position can then be set after the alarm.

**Test.** `FullDiskAlarmTest.onlyAPendingAlarmLetsAPositionUseTheOutgoingReserve`. For the refusal, `StorageFaultTest.fixInAnotherZoneSucceedsOnAFullDisk` is expected to fail.
