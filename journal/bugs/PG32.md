# PG32: The app hid that a chosen village made the phone stationary

- **Found by:** an independent test of the page and the commands, by a model.
- **Symptom:** By reading: without location, the zone never became uncertain, and the owner could not end that state.
- **Cause:** The app hid the switch, since it normally has its own fixes.
- **Fix:** The app shows the switch while it is on.
- **Cost:** None.
- **Test:** `AppBridgeTest.villageCanBeChosenWithoutSatellites`
