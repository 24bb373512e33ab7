# PL62 and PL65: Kannel lost or repeated the messages for its application

**Found by.** The tester of outside platforms.

**Symptom.** With the application down, a restart of Kannel lost 5 of 5 messages, all marked read. An application that answered 204 got each message every minute.

**Cause.** `smsbox` acknowledges a message once it has started the request, retries only in memory, and takes only 200 and 202 for a success. Our test never stopped the application.

**Fix.** The recipe's `forward_url` is the application, which gets the same request as from Kannel. So the inbox is the only queue.

**Rejected.** The tester rerouted them to a second `generic` centre, which kept 5 of 5. But `generic_parse_reply` ignores the status: a pattern that takes an empty 204 also takes an empty 503, and loses the message. `kannel_parse_reply` reads the status, and discards the message after any failure.

**Cost.** Workers' messages no longer pass Kannel's keyword routing, which the recipe did not use. An installation must change its `forward_url`.

**Test.** `test_reports_survive_a_restart_of_kannel_while_the_application_is_down` and `test_status_503_is_retried_and_204_is_not` in `tools/bridge-test`.
