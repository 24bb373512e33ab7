# Why does a phone on a radio of 1% miss a visit?

**Problem.** `RadioRelayAirtimeTest.everyVisitUsuallyDeliversBesideAnIdlePhone` failed: 79 of its 200 seeds lost a visit, against a limit of 77 ([CL51](bugs/CL51.md)).

| Commit | Seeds 1 to 200 | Seeds 1 to 3,000 | The phone's airtime in 2 h (seeds from 1,001) |
|---|---|---|---|
| 7e961c83, which set the limit | 62 | 996 (33.2%) | 48.5 s |
| 67a6c4ab | 79 | 1,126 (37.5%) | 48.2 s |
| With the backoff | 17 | 190 (6.3%) | 46.8 s |

**The rise was real,** by 3.5 standard errors, but the phone did not use more airtime. Each lost visit is the fourth, when the phone has used about 4/5 of its hour and so starts no link.
Idle rounds repeat after a time in proportion to their bytes, and they had become shorter. So the round with the neighbor moved from 166 s after that visit's start to 57 s, often before the visitor's first link.
Of 2,000 seeds, those that were under the threshold at the visit's start and still lost it rose from 24 to 147. The others fell from 623 to 591.

**Cause of the waste.** After a peer had left, a link probed it about 20 times, every 9 s until the timeout. That is the whole duty cycle for 3 minutes, or 1.6 s for each visit.

**Decision.** A radio link doubles its pause after each unanswered probe, until probes take a quarter of the duty cycle. The timeout stays.
This is in `RadioLink`, since only the radio knows a short frame's airtime. So replays, which use the link's own timers, still count the former probes.
I did not try a higher threshold than 4/5, which would take the airtime that open links need to finish.

**Cost.** After a long fade, a link at SF7 and 1% resumes within 35 s, not 9. An idle link with heavy loss times out more often. Two stations at 1%, for 20 times 5 h:

| Added frame loss | Links of an idle pair, before and after | Its airtime an hour | Bytes of a saturated pair |
|---|---|---|---|
| 0 | 20, 20 | 8.6 s, 8.6 s | 1,808 kB, 1,808 kB |
| 20% | 20, 22 | 10.3 s, 10.3 s | 830 kB, 867 kB |
| 40% | 41, 157 | 14.0 s, 17.3 s | 281 kB, 291 kB |
| 60% | 232, 338 | 25.8 s, 27.5 s | 70 kB, 73 kB |

**Still open.** Beside a relay, 98 of 100 seeds lose the fourth visit (CL51), and [CL59](bugs/CL59.md) is unchanged.

**Test.** `RadioChannelTest.probesToADepartedPeerTakeLessThanHalfOfTheDutyCycle`, which measures 1,305 ms against its limit of 900 without the backoff.
