# TT6: after a correction of the date, a power-off revives an expired message (partly fixed)

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** A message with a TTL of 6 h was written under a date 3 days ahead, which was corrected at once. The phone was then off for 3 days. The message arrived 66 h after the expiry that the outbox had shown.

**Cause.** `AttemptDates.hasClockReturned` took real downtime for a jump back to the withdrawn date, and started the TTL again. It came with the fix of [HI9](HI9.md).

**Fix.** The attempt stores whether the withdrawn date came from a jump while the node ran. The correction then only undid that jump, so later downtime counts as real.

**Cost.** If such a jump was right, is undone by mistake, and the date is right again at a later start, the message ends early as `unconfirmed`.

**Open.** If the wrong date was there at a start, two histories give the node the same readings: that one with later downtime, and a right date after downtime, a mistaken correction, and a right date at the next start. Counting all downtime would end a valid message in the second, which is worse than a late one in the first.

**Tests.** `WithdrawnDateTest.downtimeAfterACorrectionRevivesNoMessage`; `downtimeAfterTheCorrectionOfAWrongStartRevivesNoMessage` is expected to fail.
