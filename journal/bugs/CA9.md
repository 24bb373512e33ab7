# CA9: a connected author does not upload again after its block is dropped

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A desk computer that stayed linked to a relay uploaded padding, although the relay had dropped its message.

**Cause:** The phone's `IndexTable` lasted for the link, and later rounds never listed a dropped block.

**Fix:** The relay remembers which blocks the phone takes for held, and lists those that it has dropped or could not store. Such a listing overrides
what earlier rounds said.

**Cost:** 97 bytes for each such block, once. Both sides need the fix.

**Test:** `LongRelayLinkTest.connectedAuthorUploadsAgainOnceItsBlockIsDropped`.
