# TC7: the end of a slow outage reordered the backlog

**Found by.** The tester of the fixes to the bridge and the gateways.

**Symptom.** Behind a proxy that answered 504 after 2 s, the third message arrived first.

**Cause.** Each failure after 5 s was followed by a probe. If the outage ends during that failed request, the probe is the first request to be accepted. With slow failures, that was half of the time.

**Fix.** A probe starts when the stalled message's request has failed, or has had no response for 1 s, whichever is first. So the vulnerable time is at most 1 s for each probe, in place of up to 30 s. `ProbeSchedule` also spaces probes by 10 times the duration of the failed request. For a far end without a response, that leaves 1 s in 300.

The bug is made rare, not impossible: "this message always fails" and "the outage ends just before the probe" give the same responses up to the probe. The other options:

| Option | Why not |
|---|---|
| Only spacing the probes, tried first | A tenth of an outage stayed vulnerable, and the tester's script still hit it. A text that hangs the far end delayed the others by 5 minutes |
| No probe after 502, 503, 504 or a timeout | Such a text blocks all others without end |
| A probe that repeats an accepted message | RapidPro shows each repeat |

**Cost.** The far end can have two requests at once. If a probe gets no response either, the next comes after 5 minutes. The manual now states the exception to the order.

**Test.** `test_outage_that_ends_during_a_slow_failure_keeps_the_order` in `tools/bridge-test`, and `ProbeScheduleTest`.
