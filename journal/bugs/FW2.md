# FW2: setting the cursor back and forward dropped held messages

**Found by.** The tester of the fixes to the bridge and the gateways, by reading the code.

**Symptom.** The message was neither forwarded nor held.

**Cause.** The bridge released each hold above the cursor.

**Fix.** A hold ends only when its message is accepted, or has left the inbox.

**Cost.** None.

**Test.** `test_hold_survives_a_cursor_that_is_set_back_and_forward` in `tools/bridge-test`.
