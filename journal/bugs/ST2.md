# ST2: an upgrade from 0.2.0 reconnects a removed contact

**Found by.** an independent test of the store, by a model

**Symptom.** A member that the owner had removed became a contact again, and read the owner's team messages.

**Cause.** A removal of 0.2.0 erased the contact's key, so the creator's signed roster named a device that the node did not know.

**Fix.** The team still lists the removed contact's ID. Such a team connects no new device until its roster is complete, and then blocks the member with that name. If the name is gone or differs, it blocks every unknown device that was a member at the upgrade. A first attempt told later members by the second of their entry, and blocked one that was added in the same second.

**Cost.** A member whose addition the node had missed on 0.2.0 may be blocked too. It is listed, and can be unblocked. A store that 0.3.0 has upgraded cannot be repaired.

**Test.** `TeamMigrationTest.removedContactStaysBlockedAndALaterMemberConnects`
