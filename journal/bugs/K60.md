# K60: a creator's stolen phone can still change its teams

**Found by.** the documents of 0.3.0, and the fault simulator.

**Symptom.** The thief adds a phone, a member without the report passes the entry on, and even a member with the report writes to that phone.

**Cause.** The stolen phone has the creator's keys, so its entries are authentic.

**Fix.** A member that knows the creator's phone as reported, replaced or blocked no longer connects to a device that the roster names: it stays `introduced`. A device that already is its
contact, such as a former member, is marked when its entry arrives, and is `cancelled` in each message until the report is declined. Rejecting the entries was not chosen, because the rosters would
then exchange inventories for ever. A creator that is told of a member's replacement excludes that phone ([K46](K46.md)).

No more is possible. A member without the report sees nothing that the true creator could not have sent. A removal may be a true one from before the theft, and ignoring it would write to a removed member.
Passing each report on to all members was rejected: one false report would then hold the creator for people who never heard from its author.

**Cost.** After a creator's loss, a member whose true entry arrives late needs `contact accept`, or if it is a contact already, a new team.

**Test.** `ReplacementReportTest`. `StolenDeviceTest.thiefsAdditionGetsNothingFromAMemberWithoutTheReport` and `memberThatKnowsOfTheTheftIgnoresTheThiefsRemoval` are expected to fail.
