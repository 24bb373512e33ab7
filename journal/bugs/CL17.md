# CL17: a command was repeated after the daemon died

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** `message delete` erased the message, and then reported that it did not exist.
- **Cause:** The JDK silently repeats DELETE and PUT, and the repeat's `ConnectException` was taken as proof that nothing was sent.
- **Fix:** Only a failure of the explicit `connect()` counts as not sent. DELETE and PUT use streaming mode, which the JDK does not repeat.
- **Cost:** None.
- **Test:** `DaemonFailureTest.requestWithoutAResponseIsNotRepeated`, `deletionIsNotRepeatedLocallyAfterTheDaemonDies`
