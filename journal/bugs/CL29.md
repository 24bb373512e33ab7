# CL29: `receive --wait` sent the token to a killed daemon's port

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** The port's next owner got the API token, and its answer was printed as a message.
- **Cause:** The fix of [CL5](CL5.md) polled `api-address` without testing the lock.
- **Fix:** Each remote request first tests that another process holds the lock.
- **Cost:** One lock attempt for each request.
- **Test:** `DaemonFailureTest.waitingReceiveSendsNothingToThePortOfAKilledDaemon`
