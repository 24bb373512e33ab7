# GR58: a restored member never gets the messages of a member that has left

**Found by.** `tools/fault-test`, as `undelivered` in one of four runs.

**Symptom.** Ben writes and leaves. Cai, whose backup lacks the contact, does not get the message, and Ben's copy ends `unconfirmed`.

**Cause.** A node connected only to active members, and Ben writes on a session that Cai has lost.

**Fix.** For 72 h after it learns of the leave, a restored node also connects to a member that was in the team with it. A message from after the restore is then delivered, and an earlier one is `refused`, as any other would be.

A leave has no time, so the node needs evidence that both were members at once: its backup has the offer of that contact, or that member was added with or after it. The bug remains if the backup predates the node's own addition, and the leaver was added over 15 minutes earlier. Connecting to all who have left would list strangers as contacts that never connect. Listening for their handshakes without a contact needs a new kind of channel.

**Cost.** A member that declined the team can become a contact that never connects, as it can without a restore.

**Test.** `FormerMemberChannelTest`. `OpenContactBugTest.memberRestoredWithoutTheTeamGetsWhatAnEarlierMemberWroteBeforeLeaving` is expected to fail.

**Outcome.** Fixed by [facts](../facts.md). Members connect to a leaver's device for 72 h, without a contact. Test: `OpenContactBugTest.memberRestoredWithoutTheTeamGetsWhatAnEarlierMemberWroteBeforeLeaving`.
