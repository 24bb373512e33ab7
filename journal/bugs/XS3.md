# XS3: restarts weakened count markers, and used them up

**Found by** the tester of the speed changes, a model, by reading the code. Tests then showed both effects.

**How it showed.** After a restart, the only marker that led past 200 expired envelopes had a receipt's weight. After 20 restarts with an encounter each, a message behind 1,000 expired ones had no marker, and did not arrive.
With an unanswered urgent message, restarts after 18:00 UTC also took the 16th marker, which states the day's final count.

**Cause.** Only the number of sealed markers was stored. Every marker after a restart therefore counted as a repetition for its weight, and as necessary for its address.

**Fix.** Three free bits of the stored count hold how far the latest marker leads beyond it (not at all, or at least 0, 8 or 32 indexes), and whether an urgent marker has followed the latest urgent envelope.
A marker is a repetition only within that bound. One that only a restart causes leaves two markers available, and takes none in advance.

| Rejected | Why |
|---|---|
| A message's weight for every marker after a restart | It changes ordinary traffic, since answered envelopes count as a run |
| No repetition after a restart | A crash can lose the urgent bit of the stored marker |
| The reserve for every repetition after a restart (tried) | A new message then waited although a marker was available, if carriers had lost the earlier ones. `recipientWithManyChannelsTestsLaterMarkersOnceADayHasAnEnvelope` failed |

**Cost.** No bytes. In a store of 0.5.0 the bits are 0, so the first marker of a space after the upgrade may have a message's weight.

**What remains.** The limits of [LD1](LD1.md): markers that follow new envelopes can still take all available ones, and the next then comes within 3 h. A new urgent envelope may still take two in advance, including the 16th.

**Tests.** `AddressWindowTest.markerPastANewRunHasTheWeightOfAMessageAlsoAfterARestart` and `restartsLeaveAMarkerForANewRun`.
