# K25: an original and its restored copy both show a message

**Found by.** The project's own fault tests and reviews.

**Symptom.** If the original keeps running, both can open what a contact sent before it heard from the copy.

**Cause.** The original sees the same inputs whether or not its backup was restored, and the copy cannot tell a running original from a lost one.

**Fix.** Open. Only the rule that [K24](K24.md) describes and withdraws prevents it. Each device shows the message once.

A narrower rule would have the copy refuse only while its original runs. The first sign of that is a packet of the original that reaches a contact after the reset, and from the reset on
that contact seals only for the copy. So the sign always follows the last envelope that both can open, and may follow its arrival. Letting the original listen for the copy's reset has the same flaw.

**Cost.** None.

**Test.** `RestoreRepeatTest.originalAndItsCopyShowAMessageOnlyOnceInAll`, expected to fail.

**Outcome.** Fixed by [message identities](../message-identity.md). Only the incarnation that a copy was sealed for hands it out; the restored copy lists it as a possible duplicate. Test: `RestoreRepeatTest.originalAndItsCopyHandAMessageOutOnlyOnceInAll`. Lists needed [GR151](GR151.md) too. What remains is that the original, and not the copy, hands out what had left before the sender heard from the copy.
