# K6: a member whose addition the author had not heard of gets no message and no state

**Found by.** the fault test with real daemons.

**Symptom.** The member was missing from the recipients.

**Cause.** An author writes to the roster that it has.

**Fix.** Once the entry arrives, a member that was added over 15 minutes before the writing is listed as `cancelled`, and a resend reaches it. It is not sent the message by itself: only two clocks order the addition and the writing, and a wrong one would show a new member earlier messages.

**Cost.** None.

**Test.** `MemberStateTest`.
