# The record of a load with real daemons

An independent test runs 21 daemons for three minutes under sends, resends, roster changes, blocks, kills, full disks, restores and wrong clocks, and
checks every API call. Its checker was written for 0.3.0. I ran it six times, three of them with 7.5 days of clock steps and with trips, and traced each kind of violation.

## Faults of the product

| Report | Cause |
|---|---|
| A resend is paged again after a restore | [LD30](bugs/LD30.md), [K22](bugs/K22.md) |
| A group message stays `sent` | [GR40](bugs/GR40.md), [GR41](bugs/GR41.md) |
| A deleted text is on the disk | [GR42](bugs/GR42.md) |
| `delivered` with too low a count | [GR47](bugs/GR47.md) |

The last two runs, after these fixes, had 9,069 sends and 12 restores. No `receive` or cursor returned a message twice or skipped one that no disk had returned, and none had a wrong order or a false `delivered`.
An earlier run had 7 repeats, from the remainder of K22: in the two that I traced, the lost disk's receipt reached the sender after the resend had been shown.

## A change of the interface

The checker takes `expires` less `created` for the TTL, and `created` for the time of sending, and so reports wrong expiries, late deliveries and exceeded urgent limits.
That was right for 0.3.0, but a resend now keeps its time of writing ([PG8](bugs/PG8.md)); the changelog lists the change. My copy takes the TTL from the request.
An independent review, by a model, found that copy weaker: it has no upper bound for a resend's expiry, so these runs did not check that.

## Errors of the checker

| Report | Why |
|---|---|
| Shown twice, never received, skipped by the cursor | It follows IDs. The resend of a message that a lost disk had returned is in the whole inbox, and is rightly not returned again |
| Missing from the outbox | Deleting one send deletes them all |
| False refusal in a team | Its author was removed ([K5](bugs/K5.md)) |
| The same text under two IDs | The client repeated an idempotency key after it had deleted that message |
| Undelivered, or no receipt, from the phone that is 1,100 s ahead | The run ends while the message is held back, or seconds after its release |

## Documented limits

| Report | Limit |
|---|---|
| Received after the expiry | By seconds, under clocks that differ by more |
| Missing from the outbox; shown on a replaced phone or to a removed member; contacts or safety numbers that differ | The backup predates the send, the replacement or the removal ([K59](bugs/K59.md)), or a full outbox dropped a finished message |
| A later message is refused | It was written within 15 minutes of the restore, or dated further ahead |
| A page below its cursor | A backup of a disk that was restored under 64 s earlier puts the numbers ahead of the clock, and a later restore goes back ([LD8](bugs/LD8.md)). Nothing was skipped |
| 507 | The disk was full |
| A contact is `connecting` at the end | Once. Its store shows a working session, and a new handshake at the last start. The contact's clock had been set back by 400 s, so I take it for a probe from before that, which looked new ([LD15](bugs/LD15.md)); I did not reproduce it |
