# K60: a creator's stolen phone can still change its teams

**Found by.** The documents of 0.3.0, and the fault simulator.

**Symptom.** The thief adds a phone, to which each member without the report writes. Its removals apply at every member.

**Cause.** The stolen phone has the creator's keys, so its facts are authentic. Only members that were told of the theft one by one distrusted them, and only the additions.

**First fix (0.4.0).** A member that knows the creator's phone as reported, replaced or blocked connects to no device that it adds. This entry then called the rest impossible, because a member without the report cannot tell the thief from the creator. That assumed that the report stays where it is.

**Fix.** Each member that knows tells the others, with the last position that precedes its report. Later removals and replacements are void, and later additions wait for an acceptance, in any order of arrival. [The design](../stolen-devices.md) has the options.

**Still open.** The thief can remove the only member that has reported it: to the others, that equals a member who prevents its own removal by a false report. Changes from before anyone knew of the theft stay, and so does what a member sends before the report reaches it.

**Cost.** One notice of about 35 bytes from each member that knows to each other member. A true removal that is still in transit when the creator's phone is replaced is void where it arrives later, and so are the changes after a false report; the team then shows `roster_frozen`, which the owner can decline. The creator's own phone is not told.

**Test.** `TeamFreezeTest`, and two tests of `StolenDeviceTest` that were expected to fail. Three tests had expected the leak at a member without the report, and one that the thief's Retire holds a member. `TeamFreezeTest.thiefCannotRemoveTheOnlyReporter` is expected to fail.
