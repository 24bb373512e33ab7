# What a phone without a fix offers

A sealed offer names the sender's site, so that a relay cannot tunnel an update to one phone before its neighbors have it. A phone without a fix named its home ([TR1](bugs/TR1.md)).

| Option | Home hidden | Tunnel | Updates from a phone without a fix |
|---|---|---|---|
| Name the last site | No: it shows where a traveller comes from | Closed | Nearby |
| Answer only a peer that names a site near the home, or seal under the home zone's key | No: a code holder probes for it | Closed | Near the home |
| Repeat the peer's site | Yes | Open for every update | All |
| Name no site; a receiver with a fix ignores the offer | Yes | Closed | Only to others without a fix |
| **Name no site; a receiver with a fix takes only new revocations and keys** | Yes | Open for those | Those to all |

Any rule in which the answer depends on the home leaks it to a peer that may claim any site, so only the last three qualify. The fourth would leave a phone stranded after a key switch beside a neighbor that has the keys, and delay revocations.
The last keeps both of those promises. Its mark is weak: a relay's edition shows a rotation only from the switch on, by default 14 days later, and shows no other revocation. None of this was measured in a replay.

That rule was in the receiver, so a phone with 0.5.0 took nothing ([TN3](bugs/TN3.md)). It is now in the sender, which repeats the peer's site for the files that may be tunneled; the answer depends on the peer's offer and the sender's file, never on a home.
Those files now include every update that keeps the relay edition, such as one that lists an office or releases the app, since a relay sees no difference afterwards.

## The comparison that finds such leaks

`OwnerInvariantTest` runs real nodes, with equal randomness, and compares each record bytewise, each frame's time and length, and the link's end. It found TR1 and [TR4](bugs/TR4.md) in 2 of its 20 cases, and nothing else.
Three further cases differed at first, in a few values of the query. That was no leak: padding draws fewer random numbers when a record has more real entries, which shifted the sequence. The test now reseeds after each record.
