# K17: a wall clock that stays ahead expires data early

**Found by.** a review of the documented limits, by a model

**Symptom.** After a wrong date was confirmed, keys and envelopes expired early, and `receive` could skip a message.

**Cause.** A lasting lead is taken for time that has passed.

**Fix.** None is possible for a lead that lasts: a date that is wrong for good and a device that was off give the node the same inputs, and the second must erase. [SE5](SE5.md) keeps the long period where a power-off cannot explain the lead, and [SE6](SE6.md) keeps such a lead from evicting messages.

**Cost.** None.

**Test.** `NodeClockTest.bootWithAWrongYearConfirmsNothingForWeeks`, `PowerOffTest.dateThatIsSetTooLateEvictsNothingFromAFullOutbox`

## Second attempt, in 0.6.0

The argument above holds for keys and carried envelopes, which must go, but not for pending and unread messages, which can wait for uptime.
`PendingLeads` now remembers a confirmed lead for 33 days of uptime. `NodeClock.getEvictionSeconds` takes a lifetime, and omits every lead that is younger. So no message needs a field of its own.

That alone kept an unread message for 99 days on a device that is on for 8 hours a day, which the check of an older bug found. So the retention also counts each confirmed lead below half its length, which covers nights and weekends.
A wrong date that is no further ahead, and lasts for 72 hours, shortens the retention by as much.

**Cost.** The clock record grows by up to 12 entries of 17 bytes.

**What remains.** A date that lasts still erases keys, which a reset replaces, carried copies, and read history. `receive` skips a message while the date says that it has expired; `inbox` lists it.

**Test.** `PowerOffTest.lateDateThatIsConfirmedErasesNoUnreadAndNoPendingMessage`
