# GR122: a list's member that was removed and invited again cannot get a resend

**Found by.** An independent test of the core through clients' requests, by a model.

**Symptom.** Its row stayed `cancelled`, and the resend was refused, although it was a member again.

**Cause.** The new contact got a new index, and the message had recorded the former one.

**Fix.** A new member takes the index of a removed contact with the same device and the same name.

**Cost.** Under another name it is a new member and gets no earlier message, because the phone may be another person's.

**Test.** `ReadmissionTest`; `reinvited_list_member_gets_no_resend.py`.
