# SE32: the daemon fault test reports a false vaccine for a delivered group message

**Found by.** Repeated runs of `tools/fault-test/run-short-test`.

**Symptom.** `false_vaccine` for a team message that its recipient had shown before the deletion, and that its author listed as `delivered`.

**Cause.** The checker was wrong. A kill had cut off the response to the send, and a send with a short TTL is not retried. The group checker took IDs only from responses, so it found no delivery under this ID.

**Fix.** It also takes the ID from the recipient's entry, as the checker of private messages does. A deletion before the delivery, or without one, still fails.

**Cost.** None.

**Test.** `test_vaccine_after_delivery_of_unacknowledged_send_passes` and `test_vaccine_before_delivery_of_unacknowledged_send_fails`.
