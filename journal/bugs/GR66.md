# GR66: a gap stays after its message has arrived, if the sender was restored eight times

**Found by.** The fault simulator, seed 1000000000920.

**Symptom.** A conversation showed a missing message, although the resend was shown.

**Cause.** Each restore starts a stream, and a recipient remembers 8. It forgot the oldest one with its gap still open, and gave the resend a new rank.

**Fix.** Streams without messages are forgotten first. The limit remains for 8 later streams that each have a message.

**Cost.** None.

**Test.** OrderTest.messageClosesItsGapAfterManyStreamsWithoutMessages (deleted in 9eee4366).
