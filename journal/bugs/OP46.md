# OP46: limits near the largest network file

- **Found by:** an independent test of the operator's tools, by a model.
- **Symptom:** With 10,000 relays and a pending key switch, the file has 4.06 MB, and `relay install` failed with "The store is full". Beyond 4 MiB, an update dropped the copy of the operator's records silently.
- **Cause:** A relay's default cap was 8 MB whatever the file's size, and the store holds the file twice.
- **Fix:** The default cap is at least four times the file. An update without the copy says so; refusing it would block a revocation.
- **Cost:** Such a relay takes up to 17 MB.
- **Test:** `EnrollmentCommandsTest.relayIsInstalledWithANetworkFileNearTheSizeLimit`; the notice has no test.
