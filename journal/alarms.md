# Alarms

An urgent envelope was already flooded in its zone, but the recipient could not tell, and the sender learned only that a device had it. An alarm is an urgent message that a person acknowledges.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is an acknowledgment? | A notice on the channel, so it has a message's re-sends. It is repeated for each incarnation of the author, since a restored author may have lost it | A reply message: it would be visible text, and need the outbox's space |
| Is the acknowledgment urgent? | No | One alarm to a list of 200 would start 200 floods |
| The allowance | 12 flooded alarms a day, apart from urgent messages. Later ones travel as ordinary envelopes, and still ring | One allowance: a talkative day would use up an alarm's |
| A group or list | One charge for all its envelopes. A list's copies for single members are not flooded | A charge for each envelope: one team message would use the day's allowance |
| Size | Every urgent envelope has 340 bytes | Natural sizes: carriers see the priority, and a short one with a position would be an alarm |
| The direct slot | Still 299 bytes. Only the longest alarm to a list misses it, and goes by the zone's flood | A larger slot costs about 20 bytes in every direct exchange |
| Full inbox, outbox or store | Small reserves for alarms | Evicting a message: it breaks a promise for a rare case |
| A full disk | The host keeps a file of 4 MB while recipients are chosen, and deletes it before every alarm. It returns once 8 MB are free | Deleting cache files: each encounter on a full disk already does that, and other programs take the space. The store's own reserve: it is gone after the first failed write, and removals need it. Deleting only when the disk looks full: a quota does not show |
| An untrusted clock | A refusal in a dialog, which offers to confirm the date and then sends | Sealing by the estimated time: it lacks the downtime, so the alarm could be expired or of a dead epoch when it leaves, and its sender would believe it sent. Queueing it until the date is right gives the same false belief |
| A phone without a recent fix | The alarm leaves at once, and a second one follows with the fix | Waiting for satellites can take minutes indoors |

## Limits

- An implausible clock refuses an alarm. A recipient with a full disk receives none: it needs space before it can open an envelope and see that it is one.
- `AlarmLimitsTest` shows on a full tmpfs that the alarm is stored and sealed. No test runs Android's storage.
- An alarm to a list that has had over 8 envelopes that day is recognized only after an earlier one, or a count marker, has arrived at ordinary speed ([KB10](bugs/KB10.md)).
- A computer has no long press with a fix: its user types the position.

## Checks

The fault simulator's seeds from 4,000,000,000,000 raise and acknowledge alarms. The first 401 had 901 acknowledged alarms and no violation. The delay is in [the measurements](../docs/measurements.md#alarms).
