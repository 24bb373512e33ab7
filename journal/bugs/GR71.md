# GR71: a member that removes a stolen creator still trusts its additions

**Found by.** A lead of an independent test of contacts and restores, by a model.

**Symptom.** Carol removed the creator's contact instead of replacing it. The thief added Mallory, another member passed the entry on, and Mallory got Carol's team messages.

**Cause.** `isCreatorTrusted` knew reports and replacements, but not blocks.

**Fix.** A blocked creator is untrusted until the unblock, like a reported one ([K60](K60.md)). At first its replacements were ignored too ([GR97](GR97.md)).

**Cost.** A member that has removed the creator for another reason also needs `contact accept` for each new member.

**Test.** `StolenDeviceTest.additionOfABlockedCreatorGetsNothingUntilTheUnblock`.
