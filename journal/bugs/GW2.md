# GW2: a deferred repeat for an exit is forgotten at a restart (fixed)

- **Found by:** a test on real daemons. An exit lost its cache five times within an hour, and the origin was then restarted: 0 of 100 copies crossed again.
  Two devices with one code use up the ration sooner: 200 of 2,200 had not reached the second one after 70 s.
- **Cause:** After four repeats, an origin repeats for a peer once an hour. `PeerQueue.resetPending` is only in memory, while `EpochLedger` has already saved the peer's new epoch.
- **Effect:** Those copies wait for their authors' resends.
- **Also:** A kill undid a repeat that had begun, since the copies' acknowledgment flags are saved less often than the ledger.
- **Fix:** The ledger lists the peers that need a repeat. It is saved when one is added, and a peer leaves it once nothing is queued or in flight for it. A restart in between starts the repeat again.
- **Tests:** `CacheLossTest.repeatSurvivesARestartOfTheOrigin` and `completedRepeatIsNotRepeatedAfterARestart`.
