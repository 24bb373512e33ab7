# XP2: any peer could tell 0.6.0 from 0.5.0 by a round's time (fixed)

**Found by.** The reviewer of the links' privacy, with a scripted relay.

**Symptom.** After five compact offers of 1,000 bytes on a radio link, the second hello came after 8.6 s, against 1.5 s for an unknown kind. That bit splits the phones during an upgrade.

**Cause.** The [new records](../offer-encoding.md) were skipped on such a link, but the round's timer counted them.

**Fix.** It counts them only between two residents that have stated the revision.

**Test.** `RoundTimingTest.extendedRecordsDoNotShowTheRelease`.
