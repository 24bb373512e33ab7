# CL31: an idempotency key is forgotten when its contact is merged

**Found by.** An independent test of the API, by a model.

**Symptom.** A repeated send to an invited contact, after its merge, was stored and shown twice.

**Cause.** The key is scoped by the contact's ID, and the name then resolves to the other ID.

**Fix.** The API looks the key up under each ID that was merged into the contact.

**Cost.** One scan of the removed contacts for each send with a key.

**Test.** `IdempotencyAfterMergeTest`.
