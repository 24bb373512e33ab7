# SE27: refusals do not follow a sender that has moved

**Found by.** a lead of an independent test of weeks of use across zones, by a model; shown by a unit test.

**Symptom.** A refused message ended `unconfirmed`, and was not among those to resend.

**Cause.** A move repeated only the acknowledgments ([SE17](SE17.md)), which the inbox holds. A sent refusal left no record.

**Fix.** The channel keeps its last 126 refusals, and a new zone repeats them if the latest is of the last 3 days. It leaves out a message that a later copy has delivered.

**Cost.** 2 bytes in each channel record, and 4 for each such refusal.

**Test.** `RefusalTest`.
