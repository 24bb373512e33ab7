# Rekeying after a restore

This is the design of 0.2.0 (c1cafcf). [Generations](recovery-generations.md) replaced its handshake rules.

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

## A lost disk's handshake

The rule above still ordered a contact's handshakes by their sealing times. With two restores, and a clock
that was ahead after the first, the lost disk's message 1 looked newer. The contact answered it, and sent on
keys that nobody held until 8 replies had gone unconfirmed.

Now a node answers only a message 1 that names its own pending handshake, and meets any other with a
handshake of its own. Whichever disk is alive can answer that. Messages flow on the early chains after the
same number of trips as before; only the final keys come one trip later.

| Rule for ignoring a repeated message 1 | Result |
|---|---|
| Whenever its session was seen before | Rejected on paper: a lost disk's reply can complete the handshake that was meant to replace it |
| Whenever this node has answered it | Deadlock in 1 of 562 histories: the reply was lost, then abandoned for a recovery |
| Only once the contact has proved that it left the session | 0 of 3,600, each with 12 further lossy days |

## Messages that a lost disk may have delivered

A restored node refuses messages created up to its restore, which compares two clocks. A sender used its
confirmed time, which runs ahead for a while after a small backward correction, so a correct wall clock could
still cause a duplicate. Creation times now come from the wall clock.

That left senders whose clocks are really ahead. On real daemons with clocks up to 30 s apart, four restores
made `receive` hand out 10 messages twice.

| Option | Cost |
|---|---|
| Refuse everything that a contact wrote before it heard of the restore | About a day of messages lost at every restore, with correct clocks too |
| Do not deliver a message from the future | A few seconds of skew waste an encounter, and so hours |
| Deliver it, but hold it back from `receive` until its creation time (chosen) | The sender's lead, less the transit time. The same test repeated none. |
