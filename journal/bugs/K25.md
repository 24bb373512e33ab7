# K25: an original and its restored copy both show a message

**Found by.** The project's own fault tests and reviews.

**Symptom.** If the original keeps running, both can open what a contact sent before it heard from the copy.

**Cause.** The original sees the same inputs whether or not its backup was restored, and the copy cannot tell a running original from a lost one.

**Fix.** Open. Only the rule that [K24](K24.md) describes and withdraws prevents it. Each device shows the message once.

A narrower rule would have the copy refuse only while its original runs. The first sign of that is a packet of the original that reaches a contact after the reset, and from the reset on
that contact seals only for the copy. So the sign always follows the last envelope that both can open, and may follow its arrival. Letting the original listen for the copy's reset has the same flaw.

**Cost.** None.

**Test.** originalAndItsCopyShowAMessageOnlyOnceInAll (since f9dde649: `RestoreRepeatTest.originalAndItsCopyHandAMessageOutOnlyOnceInAll`), expected to fail.

**Outcome.** Fixed by [message identities](../message-identity.md). Only the incarnation that a copy was sealed for hands it out; the restored copy lists it as a possible duplicate. Test: `RestoreRepeatTest.originalAndItsCopyHandAMessageOutOnlyOnceInAll`. Lists needed [GR151](GR151.md) too. What remains is that the original, and not the copy, hands out what had left before the sender heard from the copy.

**Why no protocol removes that.** Take a message that left before its sender heard from the copy, and that reaches the original before any news of the copy does.

1. The original has had the same inputs as in a history without a restore, where it must hand the message out. So it does.
2. The copy has had the same inputs as in a history where the original was lost before that message, and as in one where it was lost after handing it out. So at most once means that the copy does not hand it out unasked.

Only a lease avoids step 1: the original would hand out nothing without a fresh word from the sender, which costs every message a round trip of hours or days.
Everything else can be required, and `RunningOriginalTest` checks it in random histories of private, team and list messages: the two never hand out the same message; all that is written
after the sender has heard from the copy is handed out by the copy alone; and the copy gets every message, at the latest by the resend of those reported as lost. 300 histories pass.

`OpenRestoreBugTest.runningOriginalReceivesNothingAfterItsBackupIsRestored` shows what remains, and is expected to fail.
