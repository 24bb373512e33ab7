# PL71: a refused name lookup fails for good on Android

- **Found by:** the tester of the platforms, a model, by reading.
- **Symptom:** A phone's gateway would not dial again after the app had lost and regained its network access.
- **Cause:** Android throws `SecurityException` for EACCES and EPERM. `HostLookup` kept the failed future, and threw at each poll.
- **Fix:** It counts as a failed lookup.
- **Cost:** None.
- **Test:** `HostLookupTest.lookupIsRepeatedAfterARefusal`
