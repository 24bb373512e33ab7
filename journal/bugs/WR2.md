# WR2: a teammate stayed `connecting` after two replacements and several transfers

**Found by.** `TwoOfficeConvergenceTest`, in 1 of 150 new histories (seed 7082).

**Symptom.** A worker's third phone showed a teammate as `connecting` two days later, and lacked their messages. The first description said that the teammate saw no problem; it had `replacement_offered`.

**Cause.** South replaced phone A by B, and removed the teammate before it could report B's end. North knew only A, and bound C. An office's offer was followed only if that office had introduced the contact's present device, so whichever of B and C came second stayed a question.

**Fix, since undone.** If two offices have each replaced a former device, the device whose first Bind is later wins. The other becomes a former device, so both orders of arrival give one state. A held device with an earlier offer stays a question.

| Attempt | Result |
|---|---|
| Only follow a later offer | A third teammate had C first, and stayed held by the offer of B |
| Ignore the earlier offer | By the code, B would then get a second contact of its own |
| Only while nothing holds the present device | 1 of 500 new histories failed (seed 90062): B had departed from South |
| Compare the offered Bind itself | A regrouping binds an old phone again |

**Cost.** It compares two offices' clocks. A worker with one phone at each office has one contact, on the later phone.

**Still open.** That fix took a shared former device as proof of one worker, and so gave a contact to another worker's phone after a wrong card ([XC1](XC4.md)). Without a correction, no fact tells that from a stolen phone, and names do not tell namesakes apart. The contact shows `replacement_offered`, and the owner decides.

**Tests.** `TwoOfficeConvergenceTest.teammateReachesAPhoneAfterTwoReplacementsAndTransfers` and `teammateReachesAPhoneThatReplacesADepartedOne` are expected to fail.
