# CN4: a reply to a departed worker reached a list

**Found by.** The tester of the connectors.

**Symptom.** After worker `12` had left, the bridge gave a private reply with `to=12` to the list named `12`.

**Cause.** The bridge tried the address as a staff ID, and then as a name. "No such worker" covered a departed one too, and one that a restored backup lacks.

**Fix.** The node resolves the parameter `address` in one step. An ID stays an ID after a departure, another spelling of an ID that is also a name is refused, and a restored office refuses names until its sync. A separate error code for a departed worker would have changed what `staff_id` returns to existing programs.

**What remains.** A worker who was hired after the restored backup, and has left before the sync, is unknown to the office.

**Cost.** After an office's restore, the bridge's sends to lists get `retry` until the sync. Their messages waited for it anyway.

**Test.** `test_reply_to_a_departed_worker_reaches_no_list_of_that_name` in `tools/bridge-test`.
