# A node whose disk was full never took the update from a peer that stayed in range

- **Found by:** the tester of the carrying layer
- **Symptom:** The disk was full for 5 s. The node kept file 1, and was cut off after the key switch.
- **Cause:** A link offers once, and the store's refusal was treated as false symbols, which used up the three requests. A release's segment that met a full disk likewise ended that link's downloads.
- **Fix:** The node keeps the verified file in memory, and retries every 30 s. A full disk only pauses the requests for segments.
- **Cost:** One file in memory meanwhile.
- **Test:** `OperatedNetworkTest.updateForWhichTheDiskWasFull…`
