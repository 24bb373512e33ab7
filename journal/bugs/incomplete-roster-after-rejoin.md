# incomplete-roster-after-rejoin: a member that removed a team and is added again keeps an incomplete roster

**Found by.** the fault simulator (seed 49495), once it no longer wrote to every group before its check ([K88](K88.md)).

**Symptom.** Without any restore, the member listed only the creator, and its messages waited for the roster.

**Cause.** It acknowledged and dropped the entries that arrived before its own. The creator answered its inventory with the notices that were still pending, whose old receipts then ended them. The member took the differing reply for settled, because one of its own entries was outdated, and so looked like one that the creator lacked.

**Fix.** While its roster is incomplete, a member answers every differing reply with another inventory. Holding the early entries was rejected, because it would keep the names of a removed team on disk.

**Cost.** One more inventory in that case.

**Test.** `GroupInvitationTest.memberThatRemovedTheTeamRegainsItsRosterInAnyOrder`, in 12 orders, of which one failed.
