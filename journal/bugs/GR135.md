# GR135: a lent and returned phone keeps the borrower's name

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** Bob's messages had the author `dave`, and messages to `bob` expired.
- **Cause:** The attempt at GR112 had moved the phone to `dave`, and nothing moved it back to a contact without a device.
- **Fix:** The attempt at [GR112](GR112.md) is reverted.
- **Cost:** GR112 is open.
- **Test:** `InactiveMemberDeviceTest.deviceReturnedToItsFirstHolderKeepsThatContact`, `released_contact_never_gets_new_phone.py --returned`.
