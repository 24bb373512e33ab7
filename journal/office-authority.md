# Which office decides about a colleague

**Problem.** [HI6](bugs/HI6.md): the first Bind to arrive fixed which office could retire a contact. Letting every office of the owner do so settles replacements, but not departures: leaving one office must not cut off a worker whom another has.

The phone cannot tell two cases apart by its facts. In both, North's log binds the colleague, and South reports a departure:

- Both workers have moved to South, and the colleague has now left. North's Bind is stale, since an office sends nothing to a removed worker.
- Both were lent to South, and are still at North.

| Option | Result |
|---|---|
| A departure holds unless another office binds the device | The first case leaks: the departed phone reads on. 0.5.0 did this, by moving the contact back to North |
| The later Bind, or the later card, decides | The second case cuts off a present worker for good, also in North's team |
| The office tells a removed phone | It needs keys for a blocked device, and repairs nothing that 0.5.0 has stored |
| Ask, and meanwhile let the later Bind decide, for at most a week | Built first. A worker who was dismissed after a secondment read on for that week (CO2) |
| **Hold until the other office is heard, and ask it** | Chosen. If the second office's Bind precedes the first one's departure, colleagues at both wait for up to a round trip, which is about three days |

The question is a header request for an unknown group, which 0.5.0 acknowledges too. Its receipt is stored with the peer's logs, and the waiver with the contact's dismissed facts, so no record has a new field.

**Wrong guesses.** Any Bind of the other office counted at first, also one that a Remove had ended before this phone joined that team: 2 of 200 histories leaked.
