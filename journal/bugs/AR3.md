# AR3: a restored phone's alarm does not reach its supervisor's new phone (open)

**Found by.** Random histories of `AlarmConvergenceTest`, with `-Dalarm.firstSeed=191 -Dalarm.seedCount=1`. It was not shown on real nodes.

**Symptom.** A phone was restored from a backup that precedes the replacement of its supervisor's phone. The supervisor shows it as `reconnect_requested`, and does not get its alarm. The author has the warning `unanswered`.

**Cause.** The rule against stolen backups. The backup has no keys for the new phone, so it asks with its static key alone. `Connections.handlePacket` accepts that only until the channel's third key update, as it does a backup with old keys (`restore_unconfirmed`).
The check confirms the second problem for the owner, and not the first.

**Not fixed.** Connecting without consent would let any old backup take over the worker's channels. The office would have to vouch for the restored incarnation, which needs a new kind of fact. The supervisor's `contact accept` ends it, and the pending alarm then arrives.

**Tests.** `AlarmConvergenceTest.alarmOfARestoredPhoneArrivesOnceTheSupervisorAcceptsIt`; `alarmOfARestoredPhoneReachesTheSupervisorsNewPhone` is expected to fail.
