# GR153: an accepted invitation does not rename a team's contact that is still connecting

- **Found by:** an independent test of the redesign. Release 0.4.0 renamed it.
- **Symptom:** Two members of a team have not met. One accepts the other's invitation under a new name. They connect, but the contact keeps its old name.
- **Cause:** The name waits for the inviter's answer, because anyone can forge an invitation. The acceptor's invitation never succeeds if the inviter gets it by a carrier; presumably the team's handshake then replaces the session before the answer arrives.
- **Fix:** None yet. Renaming at once would let a forged invitation give a name to another person's channel.
- **Test:** `OpenContactBugTest.acceptedInvitationRenamesATeamsContactThatIsConnecting`, expected to fail.
