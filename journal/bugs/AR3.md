# AR3: a restored phone's alarm does not reach its supervisor's new phone (open)

**Found by.** Random histories of `AlarmConvergenceTest`, with `-Dalarm.firstSeed=191 -Dalarm.seedCount=1`. It was not shown on real nodes.

**Symptom.** A phone was restored from a backup that precedes the replacement of its supervisor's phone. The supervisor showed it as `reconnect_requested`, and did not get its alarm.

**Cause.** Not diagnosed. It also occurs at e97f02af.

**Open.** `AlarmConvergenceTest.alarmOfARestoredPhoneReachesTheSupervisorsNewPhone` is expected to fail.
