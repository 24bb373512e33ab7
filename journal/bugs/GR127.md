# GR127: accepting a team connects a stolen phone that the creator has replaced

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Bob's stolen phone wrote to the team and left, and the creator replaced it. Carol then accepted the team, got that phone as her contact "bob", and it read her private message.

**Cause.** A regression of the second attempt at [GR116](GR116.md), which connected to a member that had left with pending messages. The creator signs no revocation for a member that has left.

**Fix.** That attempt is reverted.

**Cost.** GR116 is open.

**Test.** `LeaverMessageTest.deviceThatWasReplacedAfterItsLeaveIsNoContact`.
