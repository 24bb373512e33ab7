# CH1: pending notices wait for a date that was corrected

**Found by.** the tester of the end-to-end layer, a model

**Symptom.** After one encounter under a date a year ahead, a team's members never learned of a removal, and the removed member read on. A message with a long TTL stalled in the same way.

**Cause.** The item was sealed again in the future epoch, and its timers counted from that date. A correction reset only the channel's timers.

**Fix.** The dispatcher withdraws the envelopes of each item whose sealing lies over 3 h in the future, at each correction and each start, so stores of 0.5.0 recover too. A list withdraws the shared envelopes, and replaces a key, of a later epoch.
Own envelopes that no carrier would take are removed, and the receipts and zone updates are then repeated. See the [audit](../wall-clock-audit.md) for the other timers.

**Cost.** One more envelope for each such item. No format changes.

**Test.** `WithdrawnDateTest`, `ClockFaultTest.receiptThatWasSealedUnderALateDateIsReplaced`, and the action `WRONG_DATE` of the simulator's conversations.

**Rejected.** A test in `ItemSender.findReason` would also run under an untrusted clock, whose estimate can be days behind a valid sealing. The rule therefore needs a trusted clock.
