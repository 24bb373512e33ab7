# A removed contact's message stops the bridge (fixed)

- **Found by:** an independent test on real daemons, by a model.
- **Symptom:** After a departure, the bridge forwarded that worker's last message every 30 s, and no later message of anyone.
- **Cause:** The bridge marks a message read before it moves its cursor, and `POST /v1/read-marks` refused a removed contact's ID.
- **Fix:** Read marks take that ID. The bridge also goes on if the contact is unknown.
- **Test:** `BridgeCommandTest.messageOfARemovedContactIsForwardedOnceAndStopsNoLaterOne`.
