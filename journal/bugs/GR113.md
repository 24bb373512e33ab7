# GR113: a member writes to a replaced phone unless the latest entry is active

- **Found by:** an independent test of the core through clients' requests, by a model.
- **Symptom:** A private message reached the stolen phone if the member had only Bob's later leave or removal, or only the revocation.
- **Cause:** Only an active entry switched or held a contact.
- **Fix:** A leave or a removal that names a later phone holds the contact. Open: the time between a revocation and the new phone's entry, and a removal that still names the old phone. Reporting the phone at its revocation stopped the leak, but broke [GR38](GR38.md) and [GR112](GR112.md), since the report also holds the phone's next user. A creator also revokes on a mere report, which it may decline, and a member stores only the first reporter, so it cannot safely withdraw one.
- **Cost:** The hold can outlast its reason ([GR137](GR137.md)). Until the new phone joins, `contact report-replacement` warns the members.
- **Test:** `InactiveMemberDeviceTest`, where `revokedDeviceGetsNoPrivateMessage` is expected to fail; `replacement_before_leave_keeps_stolen_phone.py`, whose `--revoked` is the open part.

**Outcome.** Fixed by [facts](../facts.md). A Retire holds the contact at once, and outlives later facts. Test: `InactiveMemberDeviceTest.revokedDeviceGetsNoPrivateMessage`.
