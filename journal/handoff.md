# Handoff details

The four steps follow the design. Three choices were open.

**No handoff IDs on air.** The link delivers records once and in order, and a handoff never outlives its
link, so an answer always refers to the oldest open batch. "Each step applies once" then holds by
construction, and an answer takes 4 bytes for up to 24 envelopes.

**The giver says whether it kept a copy in the confirmation,** not in the batch. Between the two, another
encounter may have taken custody of the rest.

**A quarter of the handoffs are adjusted.** An adjustment of a single copy by ±1 is a critical branching
process: the mean count stays, but a growing share of envelopes ends with few holders, and each +1
costs a transfer. With a quarter, the baseline delivers 56.2% on `valleys` at scale 0.05, against 57.6% for
the ONE simulator's exact binary spray-and-wait. Other shares were not measured.

**A declined item does not show what the receiver holds.** A full store declines even an envelope that it
has, although merging would need no room.
