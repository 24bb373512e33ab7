# FD109: a 403 for one text stopped all forwarding

**Found by.** The tester of other products' public reports.

**Symptom.** A firewall refused one text, and the alarm behind it was never tried.

**Cause.** Each status outside a fixed set was taken for an outage.

**Fix.** Alarms have their own queue, with a backoff for each. After 5 s of failures other than a failed connection, each retry is followed by a probe with a later message, alternately the next and the newest. If that is accepted, the failing message is held. Holding it at once would shuffle the backlog of every outage.

A first version repeated an accepted alarm without end if the state directory's disk was full.

**Cost.** Each message is listed twice. An outage that ends between a retry and its probe puts one message out of order; [TC2](TC2.md) and [TC7](TC7.md) revised the probes. An alarm still waits for a request in progress, up to 30 s.

**Test.** `test_alarm_and_later_message_overtake_a_forbidden_text` and `test_alarm_overtakes_the_backlog_once` in `tools/bridge-test`.
