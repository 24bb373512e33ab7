# SE21: a new member's message omits an earlier member whose entry is late

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** The earlier member got no copy, and the author had to send the message again.

**Cause.** As in [GR45](GR45.md), entries of later members made up the invitation's count, so the message stopped waiting for the roster.

**Fix.** A pending message also gains each member of the invitation's roster whose entry arrives later, if that was signed over 15 minutes before the writing. That left the case in which all known members have answered by then, which the fix of [GR57](GR57.md) closed. Counting only entries up to the invitation's version was rejected: a replaced entry would keep every message waiting until its expiry.

**Cost.** None.

**Test.** `PartialRosterTest`.
