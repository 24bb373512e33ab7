# CN8: a dropped epoch packet is never repeated

- **Found by:** the tester of the connectors, a model.
- **Symptom:** An exit lost its disk while its queue at the hub was full. The origin never repeated 20 acknowledged messages.
- **Cause:** A peer counted as informed once the hub had confirmed the frame, which a hub also does for a packet that it drops or later loses.
- **Fix:** The peer confirms the epoch, and `EpochAnnouncements` repeats it until then.
- **Cost:** One more small packet for each start, peer and hub. A peer that is off, or of 0.5.0, gets up to four repeats in 100 h.
- **Test:** `AcknowledgmentTest.lossIsAnnouncedAgainIfTheHubDropsOrLosesTheAnnouncement`, `CustodyConvergenceTest`
