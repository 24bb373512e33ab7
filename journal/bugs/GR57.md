# GR57: a team message misses a member whose entry a later one overtakes

**Found by.** Reading the cause of [GR45](GR45.md).

**Symptom.** The message was `delivered`, although a member from before the author's invitation never got it.

**Cause.** The entry of a later member completed the invitation's count, so the message stopped waiting for the roster.

**Fix.** While the roster is incomplete, an entry that may be a later member's raises the expected count. It may instead have replaced a counted one, so the node also sends the creator an inventory, whose reply corrects the count.

**Cost.** That exchange, and entries in transit that the creator may repeat. Until the reply, a message may stay `sent`.

**Test.** `GroupInvitationTest.messageReachesAMemberWhoseEntryALaterOneOvertakes` and `rosterCompletesIfALaterEntryHasReplacedACountedOne`.
