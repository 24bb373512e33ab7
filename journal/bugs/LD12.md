# LD12: a restored member refuses a list message that was written after its restore

**Found by.** an independent test of the core under load, by a model.

**Symptom.** The message was `refused`, although the owner knew of the restore.

**Cause.** A shared envelope cannot name one member's instance.

**Fix.** For 15 minutes after its restore, the member gets a copy. It does not refuse a shared envelope of that time, since the refusal could overtake the copy.

An owner on 0.3.0 sends no such copy before the receipt timeout, so at first its message was neither shown nor refused, as an independent test of mixed releases found.
The member now tells the release from the owner's reset, and refuses as 0.3.0 does.

**Cost.** None.

**Test.** `ListDeliveryTest`; `list_message_refused_after_known_restore.py`.
