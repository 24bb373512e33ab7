# CT7: a busy bridge overwrote `cursor set`

**Found by.** The tester of the clients.

**Symptom.** The command succeeded, and nothing was forwarded again.

**Cause.** The bridge read the cursor once for each page.

**Fix.** It moves the cursor with `previous_sequence_number`, and reads it anew after a refusal. `PUT /v1/cursors` now also returns the stored number, where it echoed the requested one.

**Cost.** None.

**Test.** `HttpApiTest.cursorResponseHasTheStoredNumber`, and `test_cursor_that_is_set_during_a_request_is_followed` in `tools/bridge-test`.
