# WR1: a list's new member read a message that was sealed under a late date

**Found by.** The simulator, seed 2000007002358.

**Symptom.** The owner's date was 20 h ahead for one message. A member that was added after the correction read it on the next day.

**Cause.** A new member gets the list's key from the first unused day on, and only today was examined. The envelope that had left was sealed under tomorrow's key.

**Fix.** A correction drops a key that has sealed anything for a later day. It already dropped one that starts later.

**Wrong guess.** The comparison of a Bind's time with the message's ([K6](K6.md)). It ignores the owner's own facts.

**Cost.** One new key notice for each member, after such a correction.

**Test.** `WithdrawnDateTest.laterMemberCannotOpenAListMessageThatWasSealedUnderALateDate`.
