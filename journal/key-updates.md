# Key updates, and restores that tell

## Problem

A copy of a store, 90 days old, read new messages and sent accepted ones. A restore refused older messages without telling
their senders, repeated one from a clock that was ahead, and left the original device running.

## Healing

The costs are estimates, for a direction with 9 messages a week.

| Option | Cost a week | Verdict |
|---|---|---|
| Repeat the recovery handshake | 3 envelopes a channel, and every pending message sealed again | Too costly |
| A share in every packet until it is confirmed | 37 bytes in a quarter of all packets | A burst pays for nothing. |
| A share only where padding has space | None | Mean padding is 15 bytes, so it would stall. |
| A share at most every 12 h, and in any padding that fits it (chosen) | About 100 bytes | |

Both sides send shares, so crossed updates need no rule. With a third of the envelopes lost, reordering and power losses,
`KeyUpdateTest` sees at least 4 updates in 33 days for each seed.

A backup is indistinguishable from a stolen copy. Two earlier recovery keys stay valid, about two weeks, and an older backup needs
each contact's confirmation. Recovery addresses keep the permanent root key, or the contact could not even notice the attempt.

## Which messages a restored node refuses

| Option | Fault |
|---|---|
| Those created before the restore; hold early ones back from `receive` (0.1.0) | `inbox` repeats a message from a clock that is ahead. |
| Hold them back from `inbox` too | Five minutes of skew delay every chat message by five minutes. |
| Show messages up to 15 minutes early, and refuse up to 15 minutes after the restore | It refuses the first new messages. |
| The same, unless the sender states that no copy left before it knew of the restore, or a direct exchange measures its lead (chosen) | Relayed messages from those 15 minutes are refused, and reported. |

The statement was first kept in memory only, so a resend from the command line was refused again.

## Stopping the original

Stopping at any answer to another instance would let a late handshake of a dead restore stop the live one. Comparing restore times fails
when a clock is ahead. So an instance contests for 7 days after its own recovery, and the contact ignores it only once a later one has
proved to be running. The answer first travelled only directly when it could, and the original never heard of it; it is now always an envelope too.
