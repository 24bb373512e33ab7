# LM1: an office with a large staff stopped receiving

**Found by.** The tester of sizes, with 9,000 workers in a store of 43 MB.

**Symptom.** 60,054 of 80,000 reports and 24 of 40 alarms arrived. The inbox showed 0%, and the office's sends were refused.

**Cause.** The inbox and the outbox erased finished messages only above their quotas, a half and a quarter of the store. Contacts took over a quarter, so the store filled first.

**Fix.** `MessageSpace` keeps 1/64 of the store free. It evicts carried envelopes first, and then finished messages, starting with the box that is fuller for its quota. It runs before each command, round, send and delivery,
so a store that is already full recovers. Both warnings count what the store lacks for a box's quota. A new contact is refused once contacts take 7/8 of the store, and an office's rows count at their connected size.

| Other option | Why not |
|---|---|
| Limit contacts to a quarter | Lowers the documented limit from 12,800 to 5,400 contacts in that store |
| Evict inside every `reserveSpace` | Its callers hold entries and iterate over them |
| A headroom of at least 16 kB | Tried. It erased history in a store of 400 kB that had room for the request |

**Cost.** No fsync. A nearly full store scans its outbox once for each 1/64 that it frees, or every 10 s while that fails.

**Test.** `MessageSpaceTest`.
