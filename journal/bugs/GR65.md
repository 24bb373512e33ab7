# GR65: an introduction offers a person's new phone for the next holder of the old one

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Bob's replaced phone went to Dave without a wipe. Alice's introduction of Bob reached Carol as a new device for her contact Dave.

**Cause.** An introduction lists the subject's replaced keys, and the recipient applies them to the contact that has one.

**Fix.** Partial. If the introducer omitted a key that another of its contacts now has, a recipient that still has Bob at that key would go on writing to Dave. So the recipient decides: it ignores the key if its own name for that device is also the name in a team of the introducer, and is not the introduced name. Without such a team, nothing tells it that Dave is not its own name for Bob.

**Cost.** The offer needs the owner's acceptance. A phone that is wiped before it is passed on has a new key.

**Test.** `StolenDeviceTest.introductionLeavesTheNextHolderOfAReplacedDeviceAlone` and `introductionReplacesAReusedDeviceThatIsStillItsFormerHoldersContact`. `introductionLeavesANextHolderOutsideTeamsAlone` shows the remainder, and is expected to fail.
