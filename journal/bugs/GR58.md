# GR58: a restored member never gets the messages of a member that has left

**Found by.** `tools/fault-test`, as `undelivered` in one of four runs.

**Symptom.** Ben writes and leaves. Cai, whose backup lacks the contact, does not get the message, and Ben's copy ends `unconfirmed`.

**Cause.** A node connects only to active members, and Ben writes on a session that Cai has lost.

**Fix.** None; the bug is open. Two designs were worked out, and neither was built:

- Connecting to members that have left: a leave has no time, so a restored node cannot tell them from those that left before it joined. It would list strangers as contacts that never connect.
- Listening for their pair handshakes without a contact: it needs a new kind of channel, and tested addresses for each former member.

Either would only turn a message from before the restore into `refused`, which a former member cannot resend.

**Cost.** The author sees `unconfirmed`, never `delivered`.

**Test.** `OpenContactBugTest.memberRestoredWithoutAContactGetsWhatItWroteBeforeLeaving` (expected to fail).
