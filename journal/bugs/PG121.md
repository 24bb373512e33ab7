# PG121, PG122: a card counted before it had connected, and no longer after a removal

**Found by.** The tester of the page.

**Symptom.** After a used or void card, the worker's own card was refused as another worker's (PG121). After a neighbour's card and the removal of the office, it was accepted, and the office took the messages for the neighbour's (PG122).

**Cause.** The phone recorded the worker at the scan, and looked only at an accepted contact.

**Fix.** A card counts once the office has answered it, and then also for a removed contact.

That alone opens a worse case. The answer takes about 36 hours, so a worker who notices the mistake scans the right card while the office has already bound the phone to the neighbour's row, and the messages would arrive as the neighbour's.
So the office follows the later card if the phone has never confirmed the earlier handshake, and issues a new card for the first row. An earlier handshake that arrives late changes no row.

| Option | Why not |
|---|---|
| Refuse the second card until the first is answered | A void card is never answered |
| Hold both rows until the office decides | The worker's alarms to the office would wait |
| Introduce a phone only after it has confirmed | One more round trip for every roll-out |

**A void card** gave no cause, since the office forgot it. The office now keeps a replaced card for 30 days, without its secret, and rejects it as it does a used one.
It does not keep the card of a deleted row: each takes a worker's reserve, so the correction of a wrong sheet would need twice the store. That phone shows `unanswered` after a week.

**What remains.** The first test expected that the phone reads nothing of the neighbour's. A colleague who has had the first Bind, and not yet its Retire, has already sealed messages for that phone, as for any replaced one.
The dialog does not name the worker, because the URI lacks the name, and adding it would change every printed card.

**Tests.** `CardTest`, in which the deleted row and the name are expected to fail. `OfficeTest.onePhoneCannotTakeTwoRows` now reaches the office's own check through a restore, since a removal no longer passes the phone's.
