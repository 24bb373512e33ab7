# CL43: a stopping daemon can answer 500

**Found by.** `tools/fault-test`, as `daemon: n00 returned an error` in 1 of 85 short runs on a busy machine.

**Symptom.** A request in progress at SIGTERM got 500 with the code `unavailable`. The API documents 503 for that; 500 means a logged bug that changed nothing.

**Cause.** At its stop, Jetty fails each open request with an `EofException`, and then closes the socket. The error handler passed on Jetty's status, and its response can precede the close.

**Fix.** An aborted request gets 503.

**Cost.** None.

**Test.** `HttpApiServerTest` checks the conversion. The race has no deterministic test: in 60 stops under load the handler got 51 such requests, each after the close.
