# A replaced coordinator took the workers back

- **Found by:** the tester of the operator's tools.
- **Symptom:** two coordinators aborted each other's attempts, and excluded healthy workers.
- **Cause:** a worker served whoever had connected last, and a coordinator reconnects after every failure.
- **Fix:** a coordinator claims each worker with an epoch, and a worker serves only the highest. The epoch is the start time with random low bits; a starting coordinator that finds a higher one exceeds it once, so the clocks need not agree. One that finds a higher epoch later exits. Only the owner may start an attempt, or list or delete snapshots.
- **Rejected:** a list of replaced coordinators on each worker. A restarted worker forgets it, and could take the older coordinator for the newer.
- **Cost:** one more round trip for each attempt. The build is asked for before the claim, so that another build still gets its own message.
- **Tests:** `DistributedReplayTest.replacedCoordinatorStops`, `CoordinatorTest.newestCoordinatorWinsAlthoughAnEarlierOneHadAFastClock`
