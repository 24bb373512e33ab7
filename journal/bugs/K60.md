# K60: a creator's stolen phone can still change its teams

**Found by.** the documents of 0.3.0, and the fault simulator.

**Symptom.** The thief adds a phone, a member without the report passes the entry on, and even a member with the report connects to that phone and writes to it.

**Cause.** The stolen phone has the creator's keys, so its entries are authentic.

**Fix.** Partly. A member that knows the creator's phone as reported or replaced no longer connects to a device that the roster names: it stays `introduced`. Rejecting the entries was not chosen, because the rosters would then exchange inventories for ever. The thief can still remove members, add a phone that is already a member's contact, and deceive a member without the report, which sees nothing that the true creator could not have sent. A creator that is told of a member's replacement now excludes that phone ([K46](K46.md)).

**Cost.** After a creator's loss, a member whose true entry arrives late needs `contact accept`.

**Test.** `ReplacementReportTest.deviceThatAReportedCreatorAddsIsNotConnected`; `OpenContactBugTest` shows the added contact.
