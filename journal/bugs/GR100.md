# GR100: a removed contact's search used up its invitation

- **Found by:** an independent test of the fixes to contacts, by a model.
- **Symptom:** An old invitation that was accepted by mistake, and removed before any encounter, still reached its moved inviter.
- **Cause:** The removal withdrew message 1 only for the contact's known zones, and not for those of a search.
- **Fix:** It withdraws message 1 in every address space that the handshake has used.
- **Cost:** None.
- **Test:** `ContactSearchTest.removalWithdrawsTheSearchesOfAnInvitation`
