# SE37: the simulator forbids a first send that had left, because its resend is queued

**Found by.** The fault simulator, seed 5068897.

**Symptom.** `removal: dawa reads <text 0> from office to list0, who knew of its removal`.

**Cause.** The check is wrong. A carrier took the first send before the replacement of that phone, and the phone showed that send's ID. The resend was still queued at the replacement, and its copy was withdrawn. `Owners.cutOff` reads only the state of the latest send, and forbids the text.

**Fix.** The check forbids message IDs: those of the queued send and of all later ones. Skipping resent messages would have hidden a resend that reaches the phone.

**Test.** `ExclusionCheckTest.replacementForbidsAQueuedResendButNotTheSendThatHadLeft`.
