# PG129: a workers' own team showed a departed worker as a replaced phone (partly fixed)

**Found by.** The tester of the page.

**Symptom.** The office removed a member of a supervisor's own team. Members who knew that worker only from the team saw "phone replaced", and messages stayed at "2 of 3".

**Cause.** The creator passes on every report as a Suspend, which did not state its reason.

**Fix.** For a departure, the creator signs a Suspend with a time. A contact that has its device from that team then shows `departed`, until the creator binds it again.

**Not fixed.** The worker stays a member until the creator removes them. A Remove would be wrong for a transfer to another office, since nothing undoes it when the departure is waived.
Not counting the member would let a message go from `delivered` back to `sent` after a transfer, or else make every transferred worker miss a round trip of messages. `OfficeTransferTest.messageToAWorkersOwnTeamDoesNotAwaitADepartedMember` is expected to fail.

**Cost.** One more fact if the office's Retire arrives before its Remove. A private message to such a contact is refused, where it used to wait.

**Test.** `OfficeTransferTest.memberOfAWorkersOwnTeamLearnsOfADepartureAndOfTheReturn`.
