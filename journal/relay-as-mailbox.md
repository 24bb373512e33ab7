# A relay box is a mailbox, not a carrier

## Problem

The design lets a box take envelopes in transit, and limits what that shows with batch rules. Two
things remain. A box that sees an envelope near its origin and another that sees it fetched learn a
zone-to-zone flow, and between two areas such a flow often has only one channel. And a single copy
given to a box is a last copy on the one device that overflows.

## Choice

A phone shows a box only envelopes for the box's own zone that it did not write, and makes no claim.
It *deposits* them: the box stores a copy with a count of 0, and the phone's count does not change. So a
box sees an envelope in one zone only, and can evict a deposit without losing a counted copy.

A phone that meets only boxes must still send and carry. It falls back to ordinary handoffs once it has
met two more boxes than phones over at least the privacy delay. The first rule considered, "no phone
for 4 h", would fire for every phone whose first encounter of the morning is a box.

This replaces the design's "capped share of own envelopes in a batch": a connected phone gives a box
none, and an isolated one has little else to give. The cost of the fallback is that an isolated
worker's box knows which envelopes it wrote.

Known gap: a driver who meets many phones at one end of a route and only a box at the other is not
isolated. That box gets the envelopes for its own zone, but none for zones beyond it.

The privacy figures are in the journal entry on the adversaries, and the cost in delivery in the one on
routing.

## Imports

Boxes that pose as phones planted one single copy for each nearby zone. The copy for the phone's home
zone stayed with it, and its announcement at home then identified it. Hiding imports for 4 h after
entering a zone did not help, since the next box encounter is often later. Now the importer never
announces such an envelope, and gives it whole to the first phone that stays (`hide_imports`). On
`valleys` at scale 0.05, seed 1, that costs 0.2 points in 72 h (98.3 to 98.1) and 0.05 MB a day.

It exposed a fault: a recipient that was handed a first message before its handshake kept the only
copy without recognizing it. Nodes now test what they carry against their own expected addresses.
