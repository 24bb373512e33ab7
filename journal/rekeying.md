# Rekeying after a restore

## Problem

A restored node has forgotten which addresses it used and which handshakes it answered. It must reach fresh keys
with each contact, although that contact may be restoring too, and packets of any earlier attempt may arrive
for three days.

## Attempts

The test draws random histories of backups, restores and sends on both sides, over a network that loses, delays
and repeats envelopes, then gives the pair five calm days.

| Rule for crossed recoveries | Histories that failed to converge |
|---|---|
| The lower static key wins, and a message 1 wrapped before the restore is not answered | 23 of 1,500, 6 of them for good |
| The lower key starts a new handshake that names the other, once per session that it sees | 117 of 4,000, for good |
| The lower key starts one whenever its pending handshake does not name the session just seen | 0 of 3,000 |

The first rule had two faults. A late reply to the first handshake brought back keys that a recovery had replaced.
And a message 1 that the lost disk had answered came again in a newer wrapper, and got a second, different
answer. The second rule deadlocked when a stale message 1 arrived last.

Putting the start time in message 1 and letting the later handshake win also fixes both faults, but it compares two
nodes' clocks. Naming the superseded session proves the order without them, for one more one-way trip when two
recoveries cross. Messages flow on the early chains meanwhile.
