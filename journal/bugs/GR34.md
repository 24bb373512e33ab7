# GR34: declining an unconfirmed device drops its accepted invitation

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** As in [GR33](GR33.md), but the owner declined Bob's device before Dave answered. Contact `dave` never appeared.

**Cause.** The invitation was on a hidden reconnection of `bob`, which `forgetDevice` cancelled.

**Fix.** That of GR33. Without its rule against merging, `forgetDevice` would move Dave's messages to Bob.

**Cost.** That of GR33. If Bob has no earlier device to return to, declining removes him and blocks the device, which also removes `dave`.

**Test.** `ContactIdentityTest.decliningAnUnconfirmedDeviceKeepsItsAcceptedInvitation`.
