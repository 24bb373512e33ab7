# GR154: a replaced phone returns through an invitation that it had accepted before

- **Found by:** an independent test of the redesign. Release 0.4.0 does the same.
- **Symptom:** Ben's phone accepts a second invitation, and is stolen before it meets the inviter. The inviter replaces Ben's phone. The stolen one connects as the second contact, without a question.
- **Cause:** An invitation that succeeds dismisses the owner's own retirement of the device, also if the invitation is the older of the two.
- **Fix:** None yet. It needs the order of the invitation and the retirement.
- **Test:** `OpenContactBugTest.replacedDeviceIsHeldAfterItUsesAnEarlierInvitation`, expected to fail.
