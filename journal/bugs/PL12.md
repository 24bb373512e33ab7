# PL12: a recreated setup screen loses the result of a restore

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** The restore succeeded, but no service started, and a second attempt called the right password wrong.

**Cause.** Only the activity instance knew of the pending restore or enrollment.

**Fix.** `AppContext` holds the `SetupAttempt` until a screen has shown its result. The service starts on completion, with or without a screen.

**Cost.** None.

**Test.** `SetupActivityTest`
