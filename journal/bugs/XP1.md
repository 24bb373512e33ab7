# XP1: a replayed block identified its uploader (fixed)

**Found by.** The reviewer of the links' privacy, with a scripted relay. The replay's attacks have no such probe.

**Symptom.** A relay without any code replays a block that phone X has uploaded, and watches another, idle link of the visitor. Any other phone starts a round early, and X does not: 10 of 10 against 0 of 10.
In 0.5.0 that worked within one stay. Once [a stream skipped private copies](../vaccines.md), it also recognized X after a journey.

**Cause.** Only a stored copy counted as a change for the other links.

**Fix.** Every block that decrypts counts as one, as an untrusted peer's copy does.

**Cost.** A stream that brings nothing may start a round on another link. The lengths of that round's frames can still differ, as the threat model says of frames between phones.

**Test.** `RoundTimingTest.replayedBlockDoesNotIdentifyItsUploader`.
