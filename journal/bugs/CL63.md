# CL63: yesterday's airtime silences a radio that was off overnight

**Found by:** an independent test of clients and connectors, by a model.

**Symptom:** Two daemons that ran for 3 minutes a day sent no frame from the third day on.

**Cause:** `AirtimeLedger` aged only while the daemon ran.

**Fix:** Partial. A normal stop saves the kernel's boot ID and the monotonic time, and a start in the same boot ages the ledger by that clock.
The first transmission replaces the file with one that has no timestamp. That file includes credit which can be spent at any later time,
so it must not age after a crash.

The bug stays open across a reboot, and docs/radio.md states the limit. No measure of that downtime is safe:

- The wall clock: a night and a reboot of one minute with a wrong date give the same readings. Clearing the ledger in the second case doubles the legal limit.
- The new boot's uptime: it is no lower bound if the directory and the modem moved to another machine, and it gains only seconds for a daemon that starts at boot.

**Cost:** 44 bytes. The file of a normal stop has version 2, which 0.3.0 takes for damaged, so a downgrade waits an hour.

**Test:** In `AirtimeLedgerTest`: `airtimeAgesAfterANormalStopInTheSameBoot`, `noHourExceedsTheLimitDespiteCrashesStopsAndReboots`, and the expected failure
`airtimeAgesWhileTheMachineIsOffOvernight`.
