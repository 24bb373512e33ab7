# GW1: an exit that loses a part of its cache does not get those copies again (open)

- **Found by:** the fault simulator, for the loss of the whole cache; the rest by reasoning.
- **Symptom:** The origin still holds a copy that the exit acknowledged and then lost. It crosses only as its author's resend.
- **Cause:** An acknowledgment is stored for good. A gateway voids its acknowledgments only if it starts with no arrival at all, because it cannot tell a lost copy from an evicted or delivered one.
- **Fix:** None. Voiding them at every restart would repeat about three days of copies each time; see [the hubs](../gateway-hubs.md). The cache could report a synced file that is missing.
- **Test:** `CustodyTest.destinationWithAnEmptyDiskGetsTheAcknowledgedCopiesAgain` has the fixed case.
