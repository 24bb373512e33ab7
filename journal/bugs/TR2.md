# A zone split left a phone with a valid fix in its former zone

- **Found by:** the tester of the carrying layer
- **Symptom:** After the update the phone exchanged nothing with its neighbor, without a warning, until its next fix. After a merge it lost the fix.
- **Cause:** A reload kept the stored zone, and mapped only a stationary position again.
- **Fix:** `MovementTracker.remapFix` maps the fix, or after a restart its stored site, at each load. A changed zone starts a stay. The fix keeps its age. That also repairs a phone that 0.5.0 has left in the wrong zone.
- **Cost:** None.
- **Test:** `OperatedNetworkTest.fixFollowsAnUpdateThatSplitsOrMergesItsZone`
