# PL63: a Kannel request with several recipients

**Found by.** The tester of outside platforms.

**Symptom.** (a) After a restart of Kannel while the bridge was down, 1 of 3 recipients got the text. (b) 2 of 3 reports named the wrong worker.

**Cause.** `smsbox` gives all copies one UUID, by which Kannel keys its store and our recipe keyed the reports.

**Fix.** (b) The ID is `%I.%p`. (a) is fixed only for the user of `kannel-bulk.conf`, whose centre submits each copy again, under its own UUID.

**Failed attempts.** With `store-type = file`, 1 of 3 arrived too: its dictionary is keyed by the UUID. A `loopback` centre draws a new UUID, but by its source drops the `dlr-url`, as do the receivers of the `generic` and `kannel` centres.

**Cost.** That user's copies share a UUID until the second submission, a kill of Kannel between the two can double one, and a report of type 8 comes twice. So it is not the recipe's default.

**Test.** `test_report_names_the_right_one_of_several_recipients` and `test_bulk_request_survives_a_restart_and_reports_each_recipient` in `tools/bridge-test`.
