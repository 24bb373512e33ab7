# GR73: a list is split when its removed owner connects by a new invitation

**Found by.** A lead of an independent test of contacts and restores, by a model.

**Symptom.** The member had a dead `list` that showed `established`, and was offered `list-2`.

**Cause.** A list belongs to a contact, and an invitation of a blocked device makes a new one.

**Fix.** The first packet of the list from that device moves the list to the new contact. Removals and leaves during the block then take effect too.

**Cost.** As after an unblock, the list resumes without a new acceptance. Lists that 0.3.0 has split stay so.

**Test.** `BlockedListOwnerTest`.
