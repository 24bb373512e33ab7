# CA38: a relay that claimed to be a phone got the close frame

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** It could tell a phone's new stay from its departure.
- **Cause:** The second version of [CA31](CA31.md)'s fix believed the role in the hello, which is not authenticated.
- **Fix:** A phone sends the frame only to a peer that has proved the worker key.
- **Cost:** An unenrolled phone waits for its timeout.
- **Test:** `CloseFrameTest.peerThatOnlyClaimsToBeAPhoneGetsNoCloseFrame`
