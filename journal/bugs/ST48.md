# ST48: an encrypted store's daemon answers no read after its first write fails on a read-only disk

**Found by.** An independent test of the store, by a model.

**Symptom.** After an ext4 error and one failed send, every GET returned 503, if the daemon had written nothing since its start.

**Cause.** The first append replaces the file, to renew its nonce. That closed the file first, and a read-only disk does not open it for writing again.

**Fix.** The file is closed only once its replacement is written. It is still closed before the rename, so that no write can go to the replaced file.

**Cost.** None. A disk that becomes read-only between those two steps still has the symptom until a restart, and `/metrics` still returns 507 on a read-only disk.

**Test.** `ReadOnlyDiskTest.failedReplacementKeepsTheLogFileOpen`; `encrypted_daemon_unreadable_on_read_only_disk.py`.
