# CO8: a workers' own team kept a found phone held after its creator's replacement

**Found by.** The tester of the core, in random histories within one process.

**Symptom.** After the phone of the team's creator was replaced, a colleague's found phone stayed at `replacement_reported`.

**Cause.** The creator had passed the office's report on as a Suspend. Only its issuer can undo that, and the creator's phone was retired before the other was found.

**Fix.** A retired creator's report is waived once one of the owner's offices, which had retired the same device, binds it again. That Bind must arrive after the report, which may otherwise be about a later theft.

**What remains.** A member that no office has told of that colleague, or gets the report only after the Bind, still runs `contact decline NAME`.

**Test.** `OfficeTransferTest.foundPhoneIsNotHeldByTheTeamOfAReplacedCreator`. `foundPhoneIsNotHeldForAMemberThatKnowsItOnlyFromTheTeam` is expected to fail.
