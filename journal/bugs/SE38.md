# SE38: the simulator expects an introduction to connect a blocked contact's new phone

**Found by.** The fault simulator, seed 5010556.

**Symptom.** `contact: ben has no channel to cai-new`.

**Cause.** The check is wrong. Ben had blocked Cai, and a block extends to the phone that a team or an introducer names as the replacement. `Owners.introduce` asks `Phone.mayConnect`, which knows only blocked devices, and not `blockedOwners`.

**Fix.** An introduction is expected to connect only workers that block none of each other's phones. The check now also requires that such a pair stays unconnected.

**Test.** `ExclusionCheckTest.introductionMustNotConnectTheNextDeviceOfABlockedContact`. `BlockTest.noTeamIntroductionOrNewDeviceBringsARemovedContactBack` covers the node's behavior.
