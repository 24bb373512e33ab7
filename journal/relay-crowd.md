# A crowd at a relay

**Problem.** Each Wi-Fi visitor uploads 120 blocks, whatever it holds, and a log of 8 MB keeps about 24 uploads. With 64 visitors of 10 messages each, 240 of 640 messages arrived. The messages were in 64 blocks.

The relay cannot recognize padding. But a phone uploads its best copies first, so a block's position is a fair guess of its value, and the relay already knows it.

| Option | Why not |
|---|---|
| Request fewer blocks as the half hour fills | It keeps the invariant, and saves airtime. But the relay does not know how many will come, so early visitors still take the space, and a flood limits every later upload |
| Rewrite a dropped file's first blocks | It writes blocks twice, and the log can append only to the newest half hour |
| Separate files for four tiers of positions, always | Up to 1,200 files instead of 300 |
| The same once a half hour holds a sixteenth of the log | Chosen |

The others were not built. `BlockLogTest.paddingOfManySimultaneousVisitorsDisplacesNoneOfTheirMessages` has 64 visitors within two minutes, a kill, and one round of the recipient:

| Of 640 messages | Empty log | Full log |
|---|---|---|
| 0.4.0 | 170 | 60 |
| Dropping by tier | 80 | 640 |
| Dropping and streaming by tier | 640 | 640 |

The wrong guess was that keeping the blocks is enough. A round streams 4 MB, newest first, and after a restart the files of first blocks counted as the oldest.

**Limits.** In a full log a half hour keeps a quarter, about 750 blocks. That is the first 2 of about 280 uploads, or the first 8 of about 70, by calculation. Uploads in different half hours still displace each other whole ([CA29](bugs/CA29.md)).
[Custody between gateways](gateway-custody.md#measurements) has the replays, which include this change.
