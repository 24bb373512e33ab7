# GR92: a late message follows a later one after a session is resumed

**Found by.** the randomized test of contacts (seed 25719).

**Symptom.** After repeated invitations between two phones, a message that arrived late was shown after a later one to the same contact.

**Cause.** The recipient ranks an unknown earlier stream before the next one of an ended session. Answering a handshake again had made that stream the current one, so there was none. The first guess was [GR32](GR32.md), but no message was renumbered.

**Fix.** A resumed stream bounds the rank too.

**Cost.** None.

**Test.** ResumedStreamTest (deleted in 9eee4366), `ContactConvergenceTest.mergesOfRepeatedInvitationsKeepTheOrder`.
