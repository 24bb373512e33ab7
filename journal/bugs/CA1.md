# CA1: a relay lists a block as held and never streams it

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** After 17 idle Wi-Fi visits, a recipient downloaded 4 MB of padding and not its message, and no holder uploaded it again.

**Cause:** A round listed 7,216 indexes and streamed 1,930 blocks. Later rounds skipped everything older than the previous round.

**Fix:** Each link keeps a `Backlog` of the blocks that it has not sent, and later rounds continue with it, within 30 s of airtime that renew every 5
minutes. A fast link lists as held only what its round streams, so holders also upload the rest again. Ordering the log by position in the upload was
rejected: it would put the tail of a new, full upload behind old padding. An unlimited backlog was rejected too: each BLE visit would download the
whole log. A BLE visit ends after its first round, so the last 80 of its 318 blocks are those that have not been streamed for the longest time. Taking those that were
streamed least often failed: old blocks have the highest counts.

**Cost:** A phone that stays on Wi-Fi downloads the whole log (8 MB), not half of it. A BLE visit gets the newest 238 blocks, and
48 visits cover a full log. A relay cannot know which blocks an anonymous phone has had, so among many visitors a given old block reaches it by chance.
[The replay](broken-links.md) has the cost of that rotation.
With [CA8](CA8.md), on `highlands` at scale 0.02 (one run each): 96.55% before and 96.53% after within the TTL; Wi-Fi 0.60 and 0.73 minutes, and radio 18.94 and
19.35 minutes, for each phone and day. With `--hardware android`: 97.97% and 97.93%. With `--links lora-default`, against the commit before: 92.10% and 91.52%;
which part of the change costs that was not found.

**Test:** `LongRelayLinkTest.laterRoundsStreamEachRemainingBlockOnce`, `holderUploadsAgainWhatTheFirstRoundDoesNotStream` and
`bleLinkGetsTheRemainingBlocksOnlyAfterFiveMinutes`; `repeatedBleVisitsReachOlderBlocks`.
