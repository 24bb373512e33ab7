# HI10: a returning worker's team messages do not arrive (open)

**Found by.** The tester of deployments under faults.

**Symptom.** A worker's row was deleted, the phone wrote to its team, and the worker returned. A private message of that time arrived, and the team's became `refused`, although [the manual](../../docs/office.md) says that both arrive.

**Cause.** `Directory.admit` refuses a copy that names a Bind with a later Remove. That rule keeps out what a removed member writes.

**Open.** The sender sees the state, and can resend the message. No fix was tried. `DepartureTest.teamMessageThatAWorkerWroteBeforeReturningArrives` is expected to fail; it uses envelopes, since both messages arrived when the endpoints met directly after the return. It still occurs on real nodes of 0.6.0.
