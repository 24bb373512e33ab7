# XS2: a false match made an unrelated envelope urgent, and such marks multiplied

**Found by** the tester of the speed changes, a model, by reading the code. 0.5.0 has it too.

**How it showed.** By calculation, and then in a test: a phone with 60,000 copies that was offered 4,000 urgent ones marked some of its own.

**Cause.** An offered urgent bit was applied to whichever held copy matched the entry's value. That copy was then flooded, and each of its entries could match falsely again.
An envelope is offered at least once to each phone that it reaches, so at stores of 100,000 it causes at least these further floods (calculated, not replayed):

| | 26 bits: 0.5.0, and a round's first offer | 24 bits: later offers |
|---|---|---|
| False matches for an entry | 0.15% | 0.60% |
| Phones that a flood must reach to cause one more | 671 | 168 |
| Further floods, if it stays in a zone of 267 phones | 0.4 | 1.6 |
| If it reaches a tenth of the network | 6 | 24 |
| If it reaches all 40,000 phones | 60 | 238 |

Travellers carry a flood into other zones, so the marks multiply at both widths, until urgent copies fill their share of caches and links. Real urgent messages then compete with them.

**Fix.** Only a copy, which has the whole address, passes the bit on. A holder whose matching copy lacks an offered urgent bit answers "wanted". If the match was true, the copy marks the held one. If it was false, the urgent envelope arrives, where it used to be withheld for a round.

| Rejected | Why |
|---|---|
| Check bits, as in [OF1](OF1.md) | They need a new record, and cover neither a round's first offer nor one from 0.5.0 |
| Marking only copies of an urgent envelope's length | It divides the figures by that length's share of the store, and the marks can still multiply among those |
| Ignoring the offered bit | A phone that got the envelope from a visitor, without the bit, would never flood it |

**A second defect.** The test of a true match failed before the fix too. The holder without the bit offered first, and a node did not offer back what its peer had offered. It now does if that offer lacked its urgent bit.

**Cost.** One more transfer of 340 bytes to each phone that holds an urgent envelope without the bit. A phone without space for urgent copies asks for none. Nothing changes for other traffic, or in the records.

**What remains.** Phones with 0.5.0 still make false marks, and their copies pass those on.

**Tests.** `UrgentMarkTest`.
