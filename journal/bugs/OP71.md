# OP71: the forecast does not name its missing package

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** With only `driftpost`, `network forecast` suggested `network revoke`.

**Cause.** Only the first argument was checked.

**Fix.** `Main` checks this command too.

**Cost.** None.

**Test.** `MainTest`
