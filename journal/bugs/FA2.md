# FA2: a colleague stayed `NAME-2` after its two contacts were merged

**Found by.** `OfficeConvergenceTest.everyListedColleagueIsReachable`, in 1 of its first 250 histories with restores.

**Symptom.** After two restores of the office, a phone had two contacts for one worker. The next card merged them under the suffixed name.

**Cause.** The contact that accepts an offer keeps its name.

**Fix.** `OfficeFollower` removes the suffix if the merge has freed the office's name. Commands still accept the suffixed one.

**Cost.** None.

**A wrong suspicion.** Two other histories ended with `replacement_reported` at the office. A worker who returned in the test's last step had brought a lost disk's Retire, so the office was right. In histories with returning phones and a restored office, the operator now answers that problem once more.

**Test.** Seed 367 of that test.
