# GR139: an older entry connects a stolen phone after the member's own replacement

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** Carol ran `contact replace bob`. An earlier entry then connected Bob's second, stolen phone as `bob-2`, which got her team messages.
- **Cause:** The fix of [GR118](GR118.md) did not compare the entry's time with that of her replacement.
- **Fix:** That fix is undone. Connecting only from an entry that is not older than the replacement was not enough ([GR142](GR142.md)).
- **Cost:** GR118 is open again: the team's phone needs the member's invitation.
- **Test:** entryFromBeforeTheOwnersReplacementConnectsNoDevice (since 10dff41d: `InactiveMemberDeviceTest.teamsNewDeviceGetsNoMessageAfterTheOwnersReplacement`).

**Outcome.** Fixed by [merge rule 5](../facts.md). It is the history of [GR118](GR118.md), and no node can tell which of the two phones is stolen, so the owner is asked, and team messages to that phone wait for the answer. Tests: `InactiveMemberDeviceTest.teamsNewDeviceGetsNoMessageAfterTheOwnersReplacement` and `declinedSuccessorOfAReplacedDevice…`.
