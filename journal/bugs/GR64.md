# GR64: another team makes a thief's addition a recipient

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Carol knew that a creator's phone was stolen, and never accepted the contact that it added. Another team connected that contact, which then got her messages to the first team.

**Cause.** An added stranger was not marked as untrusted, because it waited for the owner's acceptance.

**Fix.** When a team connects an offered contact, each team with an untrusted creator marks it.

**Cost.** This also excludes a true member whose offer was still pending, as in a team that was accepted after the report.

**Test.** `StolenDeviceTest.anotherTeamDoesNotMakeAThiefsAdditionARecipient`, `thief_addition_is_trusted_after_other_team.py`.
