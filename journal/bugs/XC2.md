# XC2, XC6: a wrong card on a phone that was the office's contact before the sheet

**Found by.** The tester of contacts and offices.

| ID | Scans | Symptom | Cause |
|---|---|---|---|
| XC2 | A neighbour's card, and the own | The neighbour's phone got the messages for the earlier contact, and its name | The office merged that contact into the row at message 1, and the correction moved only the device |
| XC6 | A neighbour's card, and a void one | The phone connected as the neighbour | With keys to the office, it recorded no change of card, so [RE1's fix](TA8.md) did not apply |

**Fix.** The row and the earlier contact stay apart until the phone has confirmed the handshake. Such a phone records the change of card, erases the earlier channel, which the first card's message 1 ends at the office anyway, and ignores the office's probe while its card is pending.

| Option | Why not |
|---|---|
| Split the contact at the correction | What was written in between belongs to either person |
| Bind the row only after the confirmation | One more round trip for the team, and a spent card shown as unused |
| Wait also if the contact has the row's name | The row's label has the ID until the merge, and colleagues would get that name |
| Only record the change | The office's probe started a pair handshake that overtook the own card |

**Cost.** The office lists both contacts for one round trip. After two cards that both fail, the earlier channel is lost until a card connects.

**What remains.** An earlier contact that has exactly the neighbour's name still merges at once.

**Tests.** `CardTest.earlierContactMovesToItsOwnRow` and `earlierContactDoesNotConnectAsTheNeighbourAfterAVoidCard`.
