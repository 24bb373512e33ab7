# PL11: a village chosen in the app never expires

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** After hours of travel without a satellite fix, the phone still acted as a resident of the village.

**Cause.** The choice makes the node stationary, and a stationary node ignored the motion sensor.

**Fix.** The app reports what its sensor observes to `Node.recordSensedMotion`. Travel adds time and rest subtracts it; at 30 minutes the choice ends, and the page asks for a position. Rejected: sending the choice as an ordinary fix. That counts all walks in the village, any time switched off, and all time on a phone without a sensor, so a phone that stays would stop forwarding.

**Cost.** A walk of 30 minutes inside a village needs a new choice. A restart forgets the counted travel. A phone with neither a sensor nor a fix has no evidence of travel, and keeps the choice; the position screen says to repeat it after a journey. The first reproduction has no sensor, so it still fails.

**Without a sensor (open).** No rule was adopted. When the choice ends, the phone uses no relay and passes nothing on until its owner opens the app and chooses again, so each false expiry delays messages and alarms.
Every rule also acts hours after the journey began, when relays have already seen the phone on its way and at its destination.

| The choice ends | Expiries per phone and day | Passes the test |
|---|---|---|
| After 6 h ([patch](../harnesses/chosen_village_expiry.patch)) | Up to 4 | Yes |
| After a day (not built) | 1 | No |
| After 6 h without a resident or this site's relay (not built) | At least 0.73 | Expected to |
| The same after 12 h; after 24 h (not built) | At least 0.15; 0.02 | No |

The last two rows count the gaps between any encounters in a week of `highlands` 0.03, seed 21. Even the 24 h rule would cut off 11% of such phones once a week.
It is the best candidate once the app notifies its owner of a missing position.

**Test.** `ChosenVillageTest`; `PositionTrackerTest.travelWithoutMotionSensorEndsTheChosenVillage` is expected to fail.
