# GR112: the next holder of a revoked phone has its former user's name (partly open)

- **Found by:** an independent test of the core through clients' requests, by a model.
- **Symptom:** The creator replaced Bob's phone, and added it as Dave before Bob had a new one. Members showed Dave's messages as Bob's, and Dave got Bob's private messages.
- **Cause:** A contact changed its device only for an active entry of its own member.
- **Fix:** A revocation and a later active entry of that phone under another name take the phone from the contact, which is `invited` until the team names its next one. An untrusted creator only holds it. Open if Bob is removed too: that entry does not say that his phone was replaced, and a contact that the creator has removed and invited again gives the same two entries.
- **Cost:** A member that has only Dave as a contact, under another name than the team's, can get him as a second contact.
- **Test:** `InactiveMemberDeviceTest`, where `nextHolderOfARemovedMembersDeviceIsANewContact` is expected to fail; `revoked_phone_joins_as_other_member.py`.
