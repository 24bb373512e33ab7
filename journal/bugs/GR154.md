# GR154: a replaced phone returns through an invitation that it had accepted before

- **Found by:** an independent test of the redesign. Release 0.4.0 does the same.
- **Symptom:** Ben's phone accepts a second invitation, and is stolen before it meets the inviter. The inviter replaces Ben's phone. The stolen one connects as the second contact, without a question.
- **Cause:** An invitation that succeeds dismisses the owner's own retirement of the device, also if the invitation is the older of the two.
- **Fix:** The count that orders blocks now also orders replacements and invitations. A device that the owner has replaced or blocked since the invitation shows `reconnect_requested`. A block had the same fault.
- **Cost:** One more question if a phone is passed on to someone whose invitation is older than the replacement.
- **Test:** `LateInvitationTest.excludedDeviceNeedsConsentToUseAnEarlierInvitation`.
