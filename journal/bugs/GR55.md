# GR55: a handshake goes to a home that the contact has left

**Found by.** The fault simulator's `extended` seeds.

**Symptom.** The contact stayed `connecting` for 3 days, or for 6 h and more with a pending message (2000000001024, 2000000003289, 2000000100406).

**Cause.** A block discards the contact's zone updates. Two members that had both left the roster's zones missed each other. Each waited for the first search.

**Fix.** An unblock searches at once, and twice more as if a message were pending. A member whose own entry names a former home searches at once, as it does after a move.

Open where nothing suggests a move, as with an invitation of an inviter that has moved since (2000000101354). The search then finds it after the same waits. A search with every first handshake would cost 12 envelopes for each, or 48,000 in a team of 64, and was not built.

**Cost.** 12 small envelopes for each unblock, and up to 96 more if the contact stays silent. 12 for each new contact of a member that has moved. One flag in the channel record.

**Test.** `PairHandshakeTest`, `MovedMemberTest`; `OpenContactBugTest.invitationOfAMovedInviterConnectsWithoutATimeout` (expected to fail).
