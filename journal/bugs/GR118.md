# GR118: a member's own replacement hides the team's new phone

- **Found by:** an independent test of the core through clients' requests, by a model.
- **Symptom:** Carol ran `contact replace bob`, and Bob used only the creator's invitation. Team messages between them expired both ways.
- **Cause:** The member stays bound to the invited contact, which has no device to switch.
- **Fix:** Open. Tried and undone: a trusted creator's new phone became a separate contact until the invitation's use. That connected a stolen phone ([GR139](GR139.md)), also when limited to entries signed after her replacement ([GR142](GR142.md)). An entry does not say when its phone replaced another. An offer or a switch would stop an invitation that Bob may be about to use.
- **Cost:** Messages between the two wait until Bob uses Carol's invitation, or expire.
- **Test:** teamConnectsTheNewDeviceWhileTheOwnInvitationIsUnused (since 3245a39e: `InactiveMemberDeviceTest.acceptedOfferConnectsTheNewDeviceWhileTheOwnInvitationIsUnused`) is expected to fail; `own_replacement_hides_team_replacement.py`.

**Outcome.** Fixed by [facts](../facts.md). The team's phone is offered, and gets the waiting team messages once the owner accepts it or it uses the invitation. Sending them without a question was [GR139](GR139.md). Test: `InactiveMemberDeviceTest.acceptedOfferConnectsTheNewDeviceWhileTheOwnInvitationIsUnused`.
