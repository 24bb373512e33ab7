# With a release, the deliveries depended on the threads

- **Found by:** the tester of the operator's tools.
- **Symptom:** with `--release` and a courier, one thread, four threads and two workers gave three `deliveries.csv`.
- **Cause:** a relay's visits run at once, on the premise that they change only its log. A courier also gives it the release's network file, whose installation ends the other visits wherever their threads are.
- **Fix:** with a release, a visit by any node but a worker's phone runs alone. The hub has the same premise, and also shares the release's segments between its connections, so they then run in trace order within their batch.
- **Rejected:** deferring the installation in `Node` while the log is frozen. Visits also share the decoder of the download, so that needs two more states in the product, only for the replay.
- **Cost:** a replay with a release has shorter batches and a serial hub, so it uses many cores less well; not measured. Other replays are unchanged.
- **Test:** `ReplayCommandTest.releaseGivesOneResultInOneProcessAndOnWorkers`. Its case with couriers failed before the fix; the one with gateways did not.

With the fix, 18 hours of `highlands` 0.02 with three gateways, 5% couriers and a release of 2 MB gave one `deliveries.csv` on four threads and on two workers.
