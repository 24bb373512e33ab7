# HI10: a returning worker's team messages did not arrive (fixed)

**Found by.** The tester of deployments under faults.

**Symptom.** A worker's row was deleted, the phone wrote to its team, and the worker returned. A private message of that time arrived, and the team's became `refused`, although [the manual](../../docs/office.md) says that both arrive.

**Cause.** `Directory.admit` refuses a copy that names a Bind with a later Remove. That rule keeps out what a removed member writes.

**Fix.** `RejoinResender` resends such a message for the rest of its TTL, once the office has added its author to that team again. It also runs after a refusal, which can follow the facts.

**Rejected.** Letting the members accept the old Bind: the author ends the message by itself when it learns of the removal first, and members with 0.5.0 would still refuse.

**Cost.** The first attempt stays listed as `refused` and resent. A worker who is moved to another team and back also sends what they wrote in between. Teams without an office keep the rule.

**Test.** `DepartureTest.teamMessageThatAWorkerWroteBeforeReturningArrives`. It uses envelopes, since both messages arrived when the endpoints met directly after the return.
