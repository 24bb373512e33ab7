# KB13: copies wait for their author's resend after two rare sequences

- **Found by:** the developer of [the hubs](../gateway-hubs.md), a model, by reasoning.
- **Symptom:** An exit's image from the origin's last minute passed as current ([GW1](GW1.md)). A device that shared its code, and was offline across a hub's restart, missed what the other had taken.
- **Cause:** The origin could save a copy's acknowledgment before the exit's position. A hub knew the instances of a code only in memory.
- **Fix:** The ledger is saved before the copies' state. A hello states the instance's uptime, so the hub reports a shared code if another instance was active within it, without storing anything.
- **Cost:** About 3 bytes in a hello. If both devices are offline across the hub's restart, the first to return learns of the other only once that has connected too. The ration of repeats stays: a fifth loss in a row waits an hour.
- **Test:** `AcknowledgmentTest.exitFromAnOldImageGetsTheCopiesWhoseAcknowledgmentsTheOriginSavedLast`, `CacheLossTest.deviceThatIsOfflineAcrossARestartOfTheHubGetsWhatAnotherWithItsCodeTook`
