# LD21: a resend that a full outbox refuses erases its message

**Found by.** An independent test of the core under load, by a model.

**Symptom.** After the 409, the cancelled message was gone.

**Cause.** The outbox evicted its finished messages before it checked whether that would be enough.

**Fix.** It checks first.

**Cost.** None.

**Test.** resendThatAFullOutboxRefusesKeepsItsMessage (since f9dde649: `MessageIdentityTest.resendInAFullOutboxNeverEvictsItsMessage`); `resend_on_full_outbox_erases_message.py`.
