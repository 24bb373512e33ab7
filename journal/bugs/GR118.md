# GR118: a member's own replacement hides the team's new phone (partly open)

- **Found by:** an independent test of the core through clients' requests, by a model.
- **Symptom:** Carol ran `contact replace bob`, and Bob used only the creator's invitation. Team messages between them expired both ways.
- **Cause:** The member stayed bound to the invited contact, which has no device to switch.
- **Fix:** A trusted creator's new phone becomes a separate contact, and the use of the invitation merges the two. An offer or a switch would have stopped an invitation that Bob may be about to use. Open if the team's entry is older than her replacement: connecting that phone too reached a stolen one ([GR139](GR139.md)), and nothing distinguishes the two cases.
- **Cost:** Until then the list has `bob` and `bob-2`, and messages to `bob` wait.
- **Test:** `InactiveMemberDeviceTest.ownInvitationAndTheTeamBothConnectTheNewDevice`, `own_replacement_hides_team_replacement.py`.
