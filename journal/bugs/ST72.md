# ST72: an invitation that damage has revived supersedes its own session

**Found by.** One of 1,000 `storage` seeds, in a trial that destroyed the parity with the log.

**Symptom.** A damaged node shows a contact as `superseded`, though it has no copy, and gets no message from it.

**Cause.** The damage lost the removal of an accepted invitation's record, so the invitation and its device both had the session. Each drew a generation, and took the other's resets for those of another disk.

**Fix.** A root key belongs to one session. The recovery first removes each invitation that has its device's.

**Test.** `ContactDamageTest.revivedInvitationDoesNotSupersedeItsOwnSession`.
