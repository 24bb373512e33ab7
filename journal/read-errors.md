# Which read errors count as lost sectors

**Problem.** The log must open despite a bad sector, so storage returned zeros for it. But zeros cannot be told from content, and two paths wrote them back ([SR3 and SR6](bugs/SR3.md)).

| Option | Result |
|---|---|
| Read all segments before each rotation, rollback and append | A pass over the log for each, and the next new path repeats the bug |
| Keep counting the sectors of replaced files | Limits the loss to 32 KiB, still without a report |
| Reads fail; only a recovery may declare sectors lost | Chosen |

`Storage.runRecovery` first runs on the files as they are. After an error it scans all log files, applies the limits to the total, and runs again with those sectors as zeros.
That replaced `Recovery.requireReadableSegments` and its two call sites. A declared sector stays zeros even if the disk recovers, because the parity in memory has counted zeros.

That alone was not enough. A failed call makes the node reload at once, and an outage of under 32 KiB then cost its records although it ended a second later.
So a running node accepts new bad sectors at once only if the parity restores them, and otherwise after 30 s. A process that starts has no earlier
observation, and waiting would delay every start on a disk with a bad sector, so it still accepts them at once.

A segment's `.copy` never reads as zeros: it may be the only whole version, and an incomplete one is rebuilt from the segment.
