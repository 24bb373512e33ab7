# TL2: colleagues got the office's own label for a worker

**Found by.** The tester of the operator's tools.

**Symptom.** After `contact rename` at the office, a new colleague saw that label, and a team's log kept it for good. A team's or a list's label went into its header in the same way.

**Cause.** `GroupSigner` and `FactSender` published the contact's name.

**Fix.** They publish the row's name, with the ID if the label has it for a namesake, and the sheet's name for a group.

**Cost.** A label that was already sent stays on those phones.

**Test.** `OfficeTest.officesOwnLabelsReachNoWorker`.
