# TC6: a stale number in `accepted/` skipped a message

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** A node was created again, and the bridge passed its fourth message without a request.

**Cause.** `accepted/` named a message by its sequence number alone, and a new node counts from 1.

**Fix.** Each file has the message's ID, which must match. A cursor that had to be created also restarts the scan for alarms. Clearing the directory at that moment would miss a cursor that the operator has set.

**Cost.** None.

**Test.** `test_accepted_number_of_another_node_skips_no_message` in `tools/bridge-test`.
