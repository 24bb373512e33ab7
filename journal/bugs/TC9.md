# TC9: a report without a response delayed the others

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** Three reports to a `failed_url` that did not answer delayed a report of delivery by 86 s.

**Cause.** One thread sent all reports.

**Fix.** Each URL has its own queue and 8 threads. A task has one request at a time, so a resend's report cannot overtake that of the failure.

**Cost.** 15 more threads. Eight requests without a response still delay the reports of the same URL, by 30 s for each eight.

**Test.** `test_report_without_a_response_delays_no_other` in `tools/bridge-test`.
