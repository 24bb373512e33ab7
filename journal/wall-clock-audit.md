# Audit of the wall clock

## Problem

Five finds in 0.5.0 had one of two causes: something was erased by a date that uptime had not confirmed, or a stored time waited for a date that had been corrected.
Every call in `core` of a clock's getter was therefore read, with two questions: what does a jump ahead destroy, and what still waits after the correction?

## Result

| Use | Clock | Under a wrong date | Change |
|---|---|---|---|
| Erasure of keys, carried copies, relay blocks, held messages, acknowledgments; the retention | Confirmed | Nothing for 72 h | [K17](bugs/K17.md): pending and unread messages wait for uptime |
| Eviction from a full inbox or outbox | Confirmed and downtime | Erased pending and unread messages | [ST75](bugs/ST75.md) |
| Sweep of worthless copies | Wall | Erased the cache | [TR9](bugs/TR9.md) |
| A hub's queues | Wall | Erased them | [CK1](bugs/CK1.md) |
| Home zone | Wall | Moved it | [CK2](bugs/CK2.md) |
| A restored member's wait; a leaver's keys | Wall | Ended both | [CK3](bugs/CK3.md) |
| Sealing of items; a list's envelopes and key | Wall | Waited | [CH1](bugs/CH1.md) |
| A message's dates | Wall | Waited | [HI9](bugs/HI9.md) |
| A one-time code's expiry | Wall | Stayed valid | [CK6](bugs/CK6.md) |
| The order of a peer's sessions | The peer's | Waited | [CK5](bugs/CK5.md) |
| A received message's expiry | Wall | Retired its address | [CK7](bugs/CK7.md) |
| Sealing of receipts and zone updates | Wall | No carrier took them, and they held their space until that date | Removed and repeated |
| A receipt's delay | Wall | Waited up to 3 days | Drawn again |
| A vaccine's delay | Wall | Waited until a restart | Monotonic |
| Moving an unsent reset; the settling of a move; the start of a silence | Wall | Waited | Limited at a correction |
| Handshakes, key updates, searches, markers, allowances, pulls, provisional groups | Wall | Already reset, or compared in both directions | None |
| Generations, reset serials, key versions, order keys, list numbers | Wall | Stay ahead, and later ones exceed them | None: they order, and nothing waits for them |

## Left as it is

- Seed 2000000000375 ends with a member that keeps an outdated roster, after wrong dates and two restores of the creator. It passes without the wrong dates, and its cause is unknown.
- An eviction for space values copies by the wall clock, as the promises say.
- A trusted date that is over a day too *early* evicts others' copies whose expiry then seems implausible. Without that rule, copies that were admitted under a late date would hold their space until then. Their authors repeat them.
- A finished message that was written under a late date keeps that date, so its retention starts only then. The owner can delete it.
- An update that is installed under a late date drops the keys of a generation that ended in the last 100 h. The relay blocks under them are then unreadable, and their authors repeat them.
- A fact's time of signing stays in the future. It decides no membership.
- Outside `core`, the wall clock only dates output, checks a trip's end, and selects the day of a gateway's data cap and of a health report.
- A stated trip ends at the date that its owner chose, which `status` shows.
- A zone update that was sealed less than a day ahead is repeated that much later.
