# GR116: a member that accepts a team after an author has left never gets that author's messages

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** Bob wrote and left, and Carol then accepted. Her copy ended `unconfirmed`, and his contact for her stayed `connecting`.

**Cause.** Only a restored node connects to a member that has left ([GR58](GR58.md)).

**Fix.** None. A first attempt connected to every recent leaver, which would make each member that declines a contact that never connects.
A second attempt flagged the notice of a leave whose author had pending messages, and members connected to such an author for 72 h. It delivered the message in 400 random orders of events, and was reverted:
it also connected a stolen phone that the creator had replaced ([GR127](GR127.md)), and created contacts that never connected ([GR128](GR128.md)).
A fix needs a revocation of a member that has left, and the recipients of its pending messages.

**Cost.** The author sees `unconfirmed` for that member.

**Test.** `LeaverMessageTest.memberThatAcceptsAfterTheLeaveGetsThePendingMessage`, which is expected to fail.

**Outcome.** Fixed by [facts](../facts.md). Members connect to a leaver's device for 72 h, without a contact. Test: `LeaverMessageTest.memberThatAcceptsAfterTheLeaveGetsThePendingMessage`.
