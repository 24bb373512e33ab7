# SE40: a restored node with a slow clock refuses a message that was written after its restore

**Found by.** The fault simulator, seed 8412542 at 4d300bdd.

**Symptom.** `liveness: message 8 from phone1 to phone0 is undelivered and unreported`.

**Cause.** Phone0 was restored while its clock was 3.2 h behind. Phone1, which had not heard the reset, wrote 10 s later. The message arrived dated over 15 minutes ahead, and
without the new instance, so the rule of [K24](K24.md) refused it: a lost disk whose clock agreed with the sender's might have shown it. The sender did show `refused`.
The check accepts that state only for a message that precedes a restore, and this one did not, so the check is right and its wording misleads.
The sender's own later restore, the first suspect, plays no part.

**Fix.** No comparison of two clocks can decide it: "written before the restore" and "written after it, and read by a slow clock" look the same. A restore now [refuses nothing](../message-identity.md), and the message is shown as a possible duplicate.

**Test.** `RestoreRepeatTest.messageWrittenAfterTheRestoreIsShownDespiteASlowClock`.
