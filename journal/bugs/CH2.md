# CH2: `alarm raise` reported success for a team alarm that could not leave (fixed)

- **Found by:** The tester of the end-to-end layer.
- **Symptom:** After a restore, or with the only teammate held, the command exited with 0 and the alarm stayed queued.
- **Cause:** `Contact.isReachable` was a second definition of reachability, which knew nothing of routes or members.
- **Fix:** It is deleted. The queued reason and the alarm both use the route and `Directory.findReachableDevice`.
- **Cost:** A recipient that has been silent for a week now counts as unreachable too, so the command exits with 1 although the alarm leaves.
- **Test:** `AlarmRecipientTest.teamOfARestoredPhoneWaits`, `recipientThatHasNotAnsweredForAWeekIsReported`.
