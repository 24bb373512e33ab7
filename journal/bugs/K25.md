# K25: an original and its restored copy both show a message

**Found by.** The project's own fault tests and reviews.

**Symptom.** If the original keeps running, both can open what a contact sent before it heard from the copy.

**Cause.** The original sees the same inputs whether or not its backup was restored, and the copy cannot tell a running original from a lost one.

**Fix.** Open. Only the rule that [K24](K24.md) describes and withdraws prevents it. Each device shows the message once.

**Cost.** None.

**Test.** `RestoreRepeatTest.originalAndItsCopyShowAMessageOnlyOnceInAll`, expected to fail.
