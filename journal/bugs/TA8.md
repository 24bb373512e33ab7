# TA8, TA11, RE1: a phone that had scanned two workers' cards could connect as the wrong one

**Found by.** The tester of the fix of [PG121](PG121.md), which caused all three; RE1 by reading the code for their fix.

| ID | Scans | Symptom |
|---|---|---|
| TA8 | The own card, a neighbour's, and the own again | `invitation_used`, since the phone had erased the handshake that used it |
| TA11 | A neighbour's, and the own, with an office on 0.5.0 | The office took the phone for the neighbour, in both directions |
| RE1 | A neighbour's, and a void one | The same with any office: after a day, the phone's probe connected it in the neighbour's row. A probe that overtook the own card also kept the office from following that |

**Cause.** A phone that gives up a card cannot know whether its message 1 has arrived. It then took any channel to the office for that of its latest card.

**Fix.** An office ends message 2 with the tag of the row that the phone has after that handshake. A phone that has given up another worker's card connects only by a message 2 with its present card's tag.
Until then it sends only alarms and urgent messages, sends no probe, and answers no pair handshake. If it is back at its first card and that is rejected, it starts a pair handshake, which the same tag decides.

| Option | Why not |
|---|---|
| Suspend the first handshake, and resume it at the third scan | The neighbour's message 1 can arrive before the confirmation, and the office then moves the phone |
| Derive the ephemeral key from the card, so that message 1 repeats | Its payload differs, and would reuse a nonce |
| The office keeps a card's secret until its use is confirmed | Every late copy of the first message 1 would be a new use |
| The phone compares the subject of its own Bind | Messages overtake that fact, a worker without a group has none, and a former member gets its stale one |
| The card states the office's release | Cards are printed weeks earlier |

**Cost.** 4 bytes in an office's message 2. After a second worker's card, messages to the office wait for one round trip; an alarm does not, and may arrive under the neighbour's name.
An office with 0.5.0 states no tag, so such a phone refuses it also if the first card was void, and must be wiped, as a phone with 0.5.0 must. In TA8 the phone shows `invitation_used` for one round trip.

**What remains.** A restored office answers a card from its backup by a reset, which has no tag. Refusing that would leave both ends on one root key with no handshake to repeat.

**Test.** `CardTest`, in which six cases fail without the fix, and real nodes with an office on 0.5.0.
