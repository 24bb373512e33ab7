# TT9: after a correction of the date, members ordered a team's messages differently (fixed)

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** An author's date was 2 days ahead, and one of two members got its message. After the correction the author wrote again. That member listed the second message first, and the others listed them as written.

**Cause.** `AttemptDates.correctTeamOrder` gave a new position to a message that a member already has. It acted from a lead of 45 h, and recipients accept 48 h. It came with the fixes of [HI9](HI9.md) and [CH7](CH7.md).

**Fix.** A position stays if a packet can state it relative to the corrected time, which holds up to 48 h.

**Cost.** None. A member whose own date is ahead too can accept a larger lead, and then still has the earlier position.

**Test.** `WithdrawnDateTest.memberThatHasAMessageFromALateDateListsItBeforeTheNext`.
