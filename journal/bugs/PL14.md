# PL14: the app's restore checks neither the role nor the capacity

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** A relay's backup ran as a relay, and a computer's kept 32 MB.

**Cause.** The restore lacked the check and the capacity of a creation.

**Fix.** A relay's backup is refused before the store appears. Only the names of the log's files hold the capacity, so the extraction raises it there. A larger capacity stays, since the data might not fit.

**Cost.** None.

**Test.** `SetupActivityTest`
