# GW2: a deferred repeat for an exit is forgotten at a restart (open)

- **Found by:** a test on real daemons. An exit lost its cache five times within an hour, and the origin was then restarted: 0 of 100 copies crossed again.
  Two devices with one code use up the ration sooner: 200 of 2,200 had not reached the second one after 70 s.
- **Cause:** After four repeats, an origin repeats for a peer once an hour. `PeerQueue.resetPending` is only in memory, while `EpochLedger` has already saved the peer's new epoch.
- **Effect:** Those copies wait for their authors' resends.
- **Planned fix:** Store the pending repeat in the ledger.
