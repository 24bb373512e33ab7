# GR95: messages of two sessions of one second can be shown in the wrong order

**Found by.** the randomized test of contacts (seed 31013, one of 3,000).

**Symptom.** A phone wrote two messages within one second, and changed its session with the contact between them. The second was shown first. Each was shown once.

**Cause.** The recipient ranks streams by the order of its own sessions, and answered the earlier handshake last. Handshakes of one second cannot be ordered.

**Fix.** None; the bug is open. Ranking a stream by its ID across sessions was worked out and not built: a contact that was invited before a merge has an older ID than the session that it follows, so its new messages would precede old ones.

**Cost.** None.

**Test.** ResumedStreamTest.messageOfAnOvertakenSessionPrecedesThatOfItsSuccessor (deleted in 9eee4366) (expected to fail).

**Outcome.** Fixed by [message identities](../message-identity.md). A new handshake starts no stream, and the recipient ranks none. Test: `LateInvitationTest.messagesOfOneSecondKeepTheirOrderAcrossHandshakes`.
