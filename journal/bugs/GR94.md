# GR94: a creator's replacement leaves the stolen phone in use if the new one is already a contact

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The team listed `bob-2`. `bob` had no problem, and a private message to it reached the stolen phone.

**Cause.** The member moved to the contact with the new device, and nothing told the earlier contact.

**Fix.** That contact is offered the new device, as in [GR87](GR87.md), or is held by a report if the new one is blocked. This includes a node that joins the team later, and knows the member's first device. The first version caused [GR98](GR98.md) and [GR99](GR99.md).

**Cost.** Until the owner decides, the earlier contact is also held in other teams.

**Test.** `StolenDeviceTest.teamOffersANewDeviceThatIsAlreadyAContact` and `teamHoldsAMemberWhoseNewDeviceIsBlocked`, `team_replacement_by_known_phone_keeps_stolen_one.py`.
