# CT2: a message that a member missed was reported as delivered

**Found by.** The tester of the clients.

**Symptom.** The node showed `missed_count` 1, and the bridge called `delivered_url`.

**Cause.** The reporter read only `state`.

**Fix.** A missed or a refusing member makes it a failure. A repeat of the request then [resends](FD107.md) to that member.

**Cost.** None. An addition of which the node hears after the last receipt cannot change a report that has left.

**Test.** `DeliveryReporterTest`.
