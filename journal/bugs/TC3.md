# TC3: the bridge rejected every send while the daemon ran 0.5.0

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** `/send` answered 400 `rejected`, which fails a message for good in Kannel and RapidPro.

**Cause.** The daemon's refusal of the parameter `texts` was passed on as the far end's fault.

**Fix.** An unknown parameter gives 503 `retry`, with the code `daemon_outdated`. Sending the parts one by one instead would bring back the partly stored text.

**Cost.** Sends wait for the restart of the daemon. The refusal has no code of its own in 0.5.0, so the bridge matches its sentence.

**Test.** `test_daemon_that_lacks_a_parameter_gives_retry` in `tools/bridge-test`.
