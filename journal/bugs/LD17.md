# LD17: a creator with a full outbox tells nobody of a removal

**Found by.** an independent test of a recorded load, by a model.

**Symptom.** The removal answered 200, but no member heard of it, and the removed one kept reading their messages.

**Cause.** A group's notice needed the outbox's quota like a message, and waited behind a backlog to one absent contact.

**Fix.** A removal, a revocation or a leave may exceed the quota by a quarter, and ignores the notices' share. Refusing the removal would have left the member in the team.

**Cost.** The outbox can take 31% of the store in place of 25%.

**Test.** `ExclusionTest.removalLeavesAFullOutbox`; `full_outbox_withholds_team_removal.py`.
