# GR112: the next holder of a revoked phone has its former user's name

- **Found by:** an independent test of the core through clients' requests, by a model.
- **Symptom:** The creator replaced Bob's phone, and added it as Dave before Bob had a new one. Members showed Dave's messages as Bob's, and Dave got Bob's private messages.
- **Cause:** A contact changes its device only for an active entry of its own member.
- **Fix:** None. An attempt took the phone from the contact after a revocation and a later active entry of that phone under another name. A revocation has no name, so it compared the owner's label with the roster's name, and cut off working contacts ([GR133](GR133.md), [GR134](GR134.md), [GR135](GR135.md)). It was also incomplete: the contact stayed `invited` if Dave got a new phone before Bob, it missed Dave in another team, and a removal of Bob does not say that his phone was replaced. It was reverted.
- **Cost:** Connect the former user's new phone before adding the old one again.
- **Test:** `InactiveMemberDeviceTest`, where both `nextHolderOfA…` tests are expected to fail; `revoked_phone_joins_as_other_member.py`; `released_contact_never_gets_new_phone.py --other-team`.

**Outcome.** Fixed by [facts](../facts.md). The former user's contact is held, and the next user gets its own. A team's or an introducer's log retires the earlier user also if it has never named that user. If no node's owner has replaced the former user, nothing can be known: [the proof](../facts.md#what-no-node-can-know). Tests: `InactiveMemberDeviceTest.nextHolder…`. `OpenContactBugTest.phoneThatIsPassedOnWithoutAReplacementShowsItsNextUser` shows what remains, and is expected to fail.
