# CH4: a list message that is cancelled under an untrusted clock still leaves

**Found by.** the tester of the end-to-end layer, a model

**Symptom.** The owner showed `cancelled`, and the member got the message.

**Cause.** Only the step that seals a list's envelopes withdrew them, and it needs a trusted clock.

**Fix.** The withdrawal is a step of its own, which also runs while the node may not send. It covers deletions and blocked members too.

**Cost.** None.

**Test.** `WithdrawnDateTest.listMessageThatEndsUnderAnUntrustedClockNeverLeaves`
