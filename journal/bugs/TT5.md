# TT5: a restore blocked a phone that the owner had invited again under another name

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** The contact disappeared, although neither the backup nor the lost disk had it blocked.

**Cause.** An invitation ends a device's block under any name, but logged the Unblock only for the same name.

**Fix.** It always logs it.

**Cost.** The restored contact has the backup's name, also if the second name meant another user of that phone.

**Test.** `LostDecisionTest.blockStaysEndedAfterAnInvitationUnderAnotherName`.
