# TT1: the reporter's restore lifted a team's freeze

**Found by.** The tester of stolen devices, restores and wrong dates.

**Symptom.** A phone that the creator's thief had added read both members' messages.

**Cause.** The restored member reported again, with a head that included the thief's facts, and that replaced its first report everywhere.

**Fix.** A later incarnation's report cannot raise the head of an active one. Members return the report to its restored sender, which takes that head.

**Cost.** One notice from each member to a restored reporter. The reporter itself is protected only once its replacement and its report have both returned.

**Test.** `TeamFreezeTest.reportKeepsItsPositionAfterItsSenderRestoresAnEarlierBackup`.
