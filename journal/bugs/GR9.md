# GR9: a carried pair handshake takes over a new invitation

**Found by.** An independent test of contacts and groups, by a model.

**Symptom.** Two team members removed each other and exchanged an invitation. Both showed `established`, and nothing arrived for over 2 hours.

**Cause.** The new channel had no time by which to recognize the old message 1 as stale, and answering it erased the handshake of the invitation.

**Fix.** The invitation's handshake goes on beside the answer, as a reconnection ([GR2](GR2.md)), and its reply decides. I first ignored pair handshakes from before the acceptance, but that compares two clocks.

**Cost.** Messages sent before the reply are sealed once more.

**Test.** `DuplicateContactTest.carriedPairHandshakeDoesNotTakeOverANewInvitation`; `stale_pair_handshake_takes_over_new_invitation.py`, `field-78a-teammate-invitation-never-delivers.py`.
