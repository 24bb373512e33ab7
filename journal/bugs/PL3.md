# PL3: an update of Android causes a false restore

**Found by.** an independent review of the platform code, by a model

**Symptom.** After the update, the node warned of a restore, and refused a pending message.

**Cause.** Newer releases report the fraction of a status-change time that older ones left out, so the marker no longer matched.

**Fix.** If either time has no fraction, whole seconds are compared.

**Cost.** None.

**Test.** `ChangeTimeMarkerTest.markerInWholeSecondsStaysValid`
