# GR133: renaming a reused phone's contact cuts it off

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** The renamed contact turned `invited`, and its messages could later go to the phone's former user.
- **Cause:** The attempt at GR112 bound the revoked member to the next holder's contact, and took its new label for another person.
- **Fix:** The attempt at [GR112](GR112.md) is reverted.
- **Cost:** GR112 is open.
- **Test:** `InactiveMemberDeviceTest.renamedContactKeepsAReassignedDevice`, `rename_cuts_off_next_holder.py`.
