# GR122: a list's member that was removed and invited again cannot get a resend

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** Its row stayed `cancelled`, and the resend was refused, although it was a member again.

**Cause.** The new contact got a new index, and the message had recorded the former one.

**Fix.** Open. Tried and undone: a new member took the index of a removed contact with the same device and name. The index carried the receipts of a previous phone ([GR130](GR130.md)), and a member on 0.3.0 got a duplicate ([GR138](GR138.md)). The attempt also missed a contact that was added before its handshake had finished: its device was not yet known, and nothing assigned the index later.

**Cost.** The owner must write the message again. An unblock, in place of a new invitation, keeps the index.

**Test.** An expected failure in `ReadmissionTest`; `reinvited_list_member_gets_no_resend.py`, `early_list_addition_gets_no_resend.py`.

**Outcome.** Fixed. A blocked device that is invited under its blocked contact's name takes that contact's subjects over, and deliveries are keyed by device, so neither GR130 nor GR138 returns. Under another name it may be another person, and the resend is refused. So it is for a contact that was added to the list before its handshake, when its device was unknown. Test: `ReadmissionTest.listResendReachesAMemberThatWasInvitedAgain`.
