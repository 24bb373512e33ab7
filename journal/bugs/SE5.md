# SE5: a device that is switched off daily keeps its messages for months

**Found by.** an independent test of two months of use, by a model

**Symptom.** At 8 hours a day, a message was erased after 58 to 113 days in place of 33.

**Cause.** One confirmation period at a time confirmed only the lead from its start, and took as much uptime as that lead. A device that was off for longer than it was on fell further behind in each period.

**Fix.** Each gap is confirmed by its own 72 hours of uptime (`PendingLeads`). A jump while the node runs, or a gap above 300 days, is more likely a wrong date, and still takes up to 30 days. Counting later gaps toward the 72 hours was rejected: a second wrong date would then confirm the first. No node can do better, since "off for 35 days" and "started with a date 35 days ahead" give it the same inputs, and the second must erase nothing for 72 hours.

**Cost.** At 8 hours a day, erasure is 6 days late. A date that is wrong at a start by 3 to 300 days is confirmed after 3 days, not after up to 30. The clock record has version 2, and 13 bytes for each gap.

**Test.** `NodeClockTest`, `PowerOffTest.nightlyPowerOffDelaysTheErasureByDaysOnly`
