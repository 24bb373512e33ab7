# TT9: after a correction of the date, members order a team's messages differently (open)

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** An author's date was 2 days ahead, and one of two members got its message. After the correction the author wrote again. That member listed the second message first, and the others listed them as written.

**Cause.** `AttemptDates.correctTeamOrder` gives a new position to a message that a member already has. It acts from a lead of 45 h, and recipients accept 48 h. It came with the fixes of [HI9](HI9.md) and [CH7](CH7.md).

**Open.** No fix was tried. `WithdrawnDateTest.memberThatHasAMessageFromALateDateListsItBeforeTheNext` is expected to fail.
