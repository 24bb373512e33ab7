# PG51: a command before the daemon hides a relay's damage

- **Found by:** a test of the pages of 0.4.0, by a model.
- **Symptom:** After `status` or `network install` on a damaged relay, its reports said `disk=ok`.
- **Cause:** The first commit compacts the damaged segment, and only the process that opened the store knew the count.
- **Fix:** A relay stores the time of the damage in that same commit. A file beside the store was rejected: a kill could separate the two.
- **Cost:** One record of 37 bytes.
- **Test:** `HealthReporterTest.damageThatAnEarlierCommandHasRepairedIsReported`
