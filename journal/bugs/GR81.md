# GR81: a thief's replacement of a member gets the team's messages once it is a contact

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** A stolen creator named Mallory's phone as Bob's. Another team connected Mallory, who then got Carol's messages in Bob's row.

**Cause.** [GR64](GR64.md) finds a member by its contact, which was still Bob's.

**Fix.** Under an untrusted creator, a member is marked when a new device moves it to another contact.

**Cost.** A true replacement that arrives after the theft is excluded too, unless the owner replaces that member's own contact.

**Test.** `StolenDeviceTest.thiefsReplacementOfAMemberGetsNothingOnceItIsAContact`, `thief_replacement_is_trusted_after_other_team.py`.
