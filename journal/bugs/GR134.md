# GR134: a phone that is found again is cut off for members with their own label

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** The creator revoked Bob's phone and added it again as `bob`. A member's `Bob Smith` turned `invited` for good, and messages expired.
- **Cause:** The attempt at GR112 took a difference between the label and the roster's name for another person.
- **Fix:** The attempt at [GR112](GR112.md) is reverted.
- **Cost:** GR112 is open.
- **Test:** deviceAddedAgainUnderItsNameKeepsARenamedContact (since 10dff41d: `InactiveMemberDeviceTest.deviceAddedAgainAsAnotherMemberIsANewContactWhateverItsName`), `found_phone_is_cut_off_by_own_label.py`.
