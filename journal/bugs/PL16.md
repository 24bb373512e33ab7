# PL16: a fix during a pending enrollment uses up the first automatic one

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** After "Find my place" without a map, the enrolled phone took no fix until it moved.

**Cause.** The node discards a fix until it has a map, but the tracker counted it.

**Fix.** The tracker takes another when the map arrives.

**Cost.** None.

**Test.** `PendingEnrollmentTest`
