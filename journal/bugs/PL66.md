# PL66: the timeout did not bound a response

**Found by.** The tester of outside platforms.

**Symptom.** A response with one byte every 10 s stopped all forwarding.

**Cause.** `setReadTimeout` limits one read.

**Fix.** The request runs on another thread, for which the caller waits 30 s in all. The reading ends at `success_text`. The JDK's `HttpClient` can be cancelled too, but refuses the hosts of [FD122](FD122.md).

**Cost.** A handoff between threads for each request.

**Test.** `RequestTemplateTest.timeoutBoundsAResponseThatNeverEnds`.
