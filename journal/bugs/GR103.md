# GR103: a team switches the next holder of a member's first phone to that member's new phone

**Found by.** A reading of the code for [GR98](GR98.md), by a model.

**Symptom.** Carol has Bob's first phone as `dave`, and no contact with his new one. When she accepts Bob's team, `dave` gets the new phone as an unconfirmed device.

**Cause.** A member's ID is the hash of its first device, and the roster does not say who holds that device now.

**Fix.** Open. The names that decide GR98 do not suffice: without a contact for the new phone, `dave` looks like Bob under a nickname, whose stolen phone must be cut off. A fix needs the marks of [GR65](GR65.md) in the signed entry.

**Cost.** Private messages wait for the owner, who must decline the device.

**Test.** `ReplacedMemberTest.nextHolderOfTheFirstDeviceKeepsItIfTheNewDeviceIsNoContact` is expected to fail.

**Outcome.** Fixed by [facts](../facts.md). No team changes a contact's device. The contact is held until its owner declines. Test: `ReplacedMemberTest.nextHolderOfTheFirstDeviceKeepsItIfTheNewDeviceIsNoContact`.
