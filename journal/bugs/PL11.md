# PL11: a village chosen in the app never expires

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** After hours of travel without a satellite fix, the phone still acted as a resident of the village.

**Cause.** The choice makes the node stationary, and a stationary node ignored the motion sensor.

**Fix.** The app reports what its sensor observes to `Node.recordSensedMotion`. Travel adds time and rest subtracts it; at 30 minutes the choice ends, and the page asks for a position. Rejected: sending the choice as an ordinary fix. That counts all walks in the village, any time switched off, and all time on a phone without a sensor, so a phone that stays would stop forwarding.

**Cost.** A walk of 30 minutes inside a village needs a new choice. A restart forgets the counted travel. A phone with neither a sensor nor a fix has no evidence of travel, and keeps the choice; the position screen says to repeat it after a journey. The first reproduction has no sensor, so it still fails.

**Test.** `ChosenVillageTest`; `PositionTrackerTest.travelWithoutMotionSensorEndsTheChosenVillage` is expected to fail.
