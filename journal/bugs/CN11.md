# CN11: one 404 blocked the delivery reports

**Found by.** The tester of the connectors.

**Symptom.** One report was repeated, and 19 others were never sent.

**Cause.** A pass ended at any failure but a rejection.

**Fix.** Each report has its own backoff in `RetryQueue`, and a new one precedes all retries.

**Cost.** An outage gets one request for each new report, and up to 10 retries a second.

**Test.** `test_failing_report_blocks_no_other_and_keeps_its_outcome` in `tools/bridge-test`.
