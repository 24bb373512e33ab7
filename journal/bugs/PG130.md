# PG130: the Staff screen loaded only once (fixed)

- **Found by:** The tester of the page, in Chromium.
- **Symptom:** It stayed stale, or blank if it opened during a restart.
- **Cause:** It did not follow the events.
- **Fix:** It reloads after each, and after a reconnection.
- **Cost:** An open screen takes at most a tenth of the node's time, since it rests ten times as long as a report takes.
- **Test:** `OfficePageTest.staffScreenFollowsChangesAndRoundsNoTrueShareDown`.
