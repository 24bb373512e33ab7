# K17: a wall clock that stays ahead expires data early

**Found by.** a review of the documented limits, by a model

**Symptom.** After a wrong date was confirmed, keys and envelopes expired early, and `receive` could skip a message.

**Cause.** A lasting lead is taken for time that has passed.

**Fix.** None is possible for a lead that lasts: a date that is wrong for good and a device that was off give the node the same inputs, and the second must erase. [SE5](SE5.md) keeps the long period where a power-off cannot explain the lead, and [SE6](SE6.md) keeps such a lead from evicting messages.

**Cost.** None.

**Test.** `NodeClockTest.bootWithAWrongYearConfirmsNothingForWeeks`, `PowerOffTest.dateThatIsSetTooLateEvictsNothingFromAFullOutbox`
