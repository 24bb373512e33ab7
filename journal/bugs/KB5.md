# KB5: a row that 0.4.0 exported reached a later namesake

**Found by.** A tester of the clients; [the decision](../namesakes.md) had left it open.

**Symptom.** `send --to-file` with such a row wrote to whoever had its name now, if the first contact had been renamed or had never connected.

**Cause.** The row has no `contact_id`, and the node forgets a used invitation.

**Fix.** A row with this node's invitation and no ID is refused, unless that is still the contact's open invitation. Rows with other nodes' invitations are checked as before.

**Cost.** Files of 0.4.0 need their `uri` column emptied once, which makes their rows plain names.

**Test.** `RepeatedRowTest.rowOfRelease040DoesNotAddressTheSuccessorOfARenamedContact`.
