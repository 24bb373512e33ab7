# TT6: after a correction of the date, a power-off revives an expired message (open)

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** A message with a TTL of 6 h was written under a date 3 days ahead, which was corrected at once. The phone was then off for 3 days. The message arrived 66 h after the expiry that the outbox had shown.

**Cause.** `AttemptDates.hasClockReturned` takes real downtime for a jump back to the withdrawn date, and starts the TTL again. It came with the fix of [HI9](HI9.md).

**Open.** `WithdrawnDateTest.downtimeAfterACorrectionRevivesNoMessage` is expected to fail.
