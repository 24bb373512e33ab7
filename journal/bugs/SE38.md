# SE38: the simulator expects an introduction to connect a blocked contact's new phone (open)

**Found by.** The fault simulator, seed 5010556.

**Symptom.** `contact: ben has no channel to cai-new`.

**Cause.** The check is wrong. Ben had blocked Cai, and a block extends to the phone that a team or an introducer names as the replacement. `Owners.introduce` asks `Phone.mayConnect`, which knows only blocked devices, and not `blockedOwners`.

**Fix.** None yet. A check as strict must require that such a pair stays unconnected.

**Cost.** A rare false violation.

**Test.** The seed. `BlockTest.noTeamIntroductionOrNewDeviceBringsARemovedContactBack` covers the node's behavior.
