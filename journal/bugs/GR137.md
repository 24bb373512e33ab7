# GR137: a removal's hold outlasts the team's new entry for the contact's phone

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** Bob used a spare phone, was removed, and was added again with his own. A member that got only the removal kept `replacement_reported`, and team messages expired both ways.
- **Cause:** The hold of [GR113](GR113.md) is a report, which only the owner's decline ends.
- **Fix:** None. A node stores only a phone's first reporter, so withdrawing the team's report could also drop another contact's warning about a stolen phone. A safe fix needs all reporters in the stored format. Reverting the hold would send private messages to a replaced phone.
- **Cost:** The contact shows the problem, and `contact decline` ends it.
- **Test:** `InactiveMemberDeviceTest.holdEndsWhenTheTeamAddsTheContactsDeviceAgain` is expected to fail; `removal_holds_phone_that_team_readmits.py`.

**Outcome.** Fixed by [facts](../facts.md). A hold is computed, and ends with its Retire. Test: `InactiveMemberDeviceTest.holdEndsWhenTheTeamAddsTheContactsDeviceAgain`.
