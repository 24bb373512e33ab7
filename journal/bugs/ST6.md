# ST6: team messages that 0.2.0 sealed do not arrive after the upgrade

**Found by.** an independent test of the store, by a model

**Symptom.** They stayed `sent`, although their envelopes reached the member.

**Cause.** Release 0.3.0 changed the layout of packet option 10 under the same tag, and the author did not seal its copies again.

**Fix.** The recipient reads the old layout if the option starts with the 4-byte ID of one of its teams. The author also seals each pending copy once more, for members on 0.3.0. The old Lamport clock gives the position within its second; without that, the second of two equal texts was acknowledged and hidden.

**Cost.** One more envelope for each pending copy, once.

**Test.** TeamMigrationTest.envelopeOfTheOldReleaseArrivesWithoutItsAuthorAndOnlyOnce (deleted in 3169c042), `pendingTeamMessageIsSealedAgainAtOnce`, `equalTextsOfOneSecondAreEachShown`
