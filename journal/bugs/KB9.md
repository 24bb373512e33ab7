# KB9: revoking an office stops its colleagues' messages and alarms

**Found by.** The review of the known issues of 0.5.0.

**Symptom.** Each phone with the update ended the office's teams, and held every colleague that it had introduced, also for an alarm.

**Cause.** The revocation voided all the office's facts, because a thief can backdate one.

**Fix.** A thief cannot backdate a fact's arrival, which each phone already stores. The revocation now has the time of the theft, and only a Bind that has arrived since is void. Later removals stay in force, because they may be true. A phone with the revocation takes no further fact of the office, also from a member without it.

Without `--stolen`, the time is 14 days before the revocation. No default is right for every theft: this one cuts off what a thief has added in those days, and holds only the colleagues that are as new. Repeating the command moves the time back.

**Cost.** A thief's addition stays if it precedes the stated time, or if the phone's clock was behind by that much at its arrival. Nobody can change the members of a team that goes on, so workers leave it once they have the new office's. A phone that has fetched its facts again since the theft, after a restore, holds those colleagues. A revocation signed by 0.5.0 has no time, and voids all as before. 37 bytes in the network file.

**Test.** `DepartureTest.revocationKeepsTheColleaguesAndTheTeamFromBeforeTheTheft`, `thiefsRemovalDoesNotReachAPhoneThatHasTheRevocation`, and `StaffCommandsTest.operatorNamesAndRevokesAnOffice`.
