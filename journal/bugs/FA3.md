# FA3: a restored office did not tell a teammate of a departure

**Found by.** `OfficeConvergenceTest`, in 1 of 1,016 histories.

**Symptom.** A phone kept a departed worker as an `unanswered` contact.

**Cause.** The lost disk had retired that phone. The restored office did not know that yet, and sent it a newcomer's Bind. Once the Retire returned, its lower position said that the two had never shared the team.

**Fix.** A lost disk's fact does not end the time for which a Bind of this disk has had teammates.

**Cost.** After a restore, such a member can be introduced to later members of that team.

**Test.** Seed 10099 of `everyListedColleagueIsReachable`.
