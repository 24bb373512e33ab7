# XO2: a nearly full disk failed the same large commit after each reload

**Found by.** The tester of offices.

**Symptom.** An office with thousands of contacts started on a nearly full disk, and failed every encounter.

**Cause.** The disk counted as having space while the reserve file existed, however much was staged. So the due work of many channels became one commit that exceeded the free space, and a large commit may not use a reserve. The failure deleted the reserve file, the reload created it again, and the same work was due.

**Fix.** Every loop over many records already calls `commitIfStagingIsFull`, which considered only the store's capacity. Above an eighth of a segment, it now probes the disk for twice the staged bytes and a compaction, again whenever they have doubled, and commits if the probe fails.
That probe deletes the reserve file, so further envelopes are refused once it no longer fits.

Always committing at an eighth of a segment would need no probe, but would add about 250 syncs to each rewrite of a healthy store.

**Cost.** Each doubling of such a commit writes and truncates that many zeros, without a sync. This was not timed.

**Test.** `FullDiskOfficeTest.alarmArrivesWhileEveryChannelHasAnEnvelopeDue`.
