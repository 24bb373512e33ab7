# GR98: a team's invitation offers Bob's phone for the next holder of his first one

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Before Carol had accepted the team, `dave` was `replacement_offered`. Confirming gave Dave's messages to Bob.

**Cause.** [GR94](GR94.md) took the contact with a member's first device for that member, and also in a team that was not accepted.

**Fix.** The hold waits for the acceptance. If only the first device links a contact to the member, names decide as in [GR65](GR65.md): with the member's name it gets the offer, it is left alone if the new phone's contact has that name, and otherwise it is held by a report. Leaving every other name alone was rejected, because a contact under a nickname would keep the stolen phone. [GR103](GR103.md) stays open.

**Cost.** Under a third name, the owner declines the report. Until the acceptance, the team lists the contact with the replaced phone for that member.

**Test.** nameDecidesAboutTheFirstDevicesContactAfterTheTeamIsAccepted (since 10dff41d: `ReplacedMemberTest.firstDevicesContactIsHeldWhateverItsName`), `team_offers_bob_for_reused_phone.py`.
