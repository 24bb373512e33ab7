# GR153: an accepted invitation does not rename a team's contact that is still connecting

- **Found by:** an independent test of the redesign. Release 0.4.0 renamed it.
- **Symptom:** Two members of a team have not met. One accepts the other's invitation under a new name. They connect, but the contact keeps its old name.
- **Cause:** The name waits for the inviter's answer, because anyone can forge an invitation. The acceptor's invitation never succeeds if the inviter gets it by a carrier; presumably the team's handshake then replaces the session before the answer arrives.
- **Fix:** A trace confirmed the cause. An inviter that gives that session up now states the use by a fact, which arrives on any session. The first fix did so only if the inviter knew the device, and missed a new phone that only the acceptor's side had connected to the team.
- **Rejected:** Renaming at once lets a forged invitation give a name to another person's channel. Ending the acceptor's own pair handshake leaves the inviter's, whose probe can still replace the session.
- **Test:** `LateInvitationTest.…RenamesATeamsContactThatIsConnecting`, two tests.
