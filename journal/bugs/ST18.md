# ST18: the page's backup runs out of memory within the documented limit

**Found by.** an independent test of the owner's tools, by a model

**Symptom.** With a 64 MB heap and a 13 MB log, `POST /v1/backups` answered 503.

**Cause.** The daemon held the archive, two copies of it and Argon2's 32 MiB at once, on its event loop.

**Fix.** It derives the key first, and streams a snapshot through the cipher on the thread of the request.

**Cost.** None.

**Test.** `BackupHeapTest`
