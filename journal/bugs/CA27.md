# CA27: with any one code, relays read planted tags through a tunnel (partly fixed)

**Found by:** an independent review of [K47](K47.md)'s fix, by a model, with the replay's adversary. It was not reproduced on daemons.

**Symptom:** Outside the code's zones, `active_tracking` was 0.38 against 0.06 without records (the first 14 hours of `highlands` 0.1, seed 2, at 40b8e7e4; cross-validated, only 83 trials).
A read gave the zone of a visitor's earlier relay, and the time of that visit to about an hour.

**Cause:** A peer with the worker key could plant copies and vaccines, and they acted on the phone's other links at once. Each relay left vaccines for known addresses in its visitors.
Another relay planted large envelopes with those addresses in a resident, and tunnelled it to a visitor. The resident's burst was 17 to 20 kB for an untagged visitor, and 4 to 6 kB for a tagged one.

**Fix:** Such a peer's copies, and a relay's reports, enter no offer, answer or upload until a random time, 15 to 60 minutes after the first of them. The peer cannot change
a released copy, its vaccines apply only to the phone's own envelopes, and other links start an early round whether or not its copy was new.

- Rejected: refusing these copies, since a traveller without the zone's key could send nothing; and releasing a few at once, since the bursts of two synchronized phones repeat almost to the byte.
- The first version also withheld copies after a move, and a carrier did not hand a fresh health report to the office. A move now releases them.
- **Still open:** a relay can keep the upload of a released copy, and stream that block to a resident when it chooses. A gateway also passes a quarantined copy on. The relay must then find the opaque block,
  and the envelopes spread meanwhile. The replay does not try this, so its figure is a lower bound. Only links of constant volume would close it ([K49](K49.md)).

**Cost:** A message from a phone without a fix or without the zone's key, urgent or not, waits up to an hour at its first carrier, unless that one meets the recipient or a gateway link, or changes zones.
Delivery fell from 64.5% to 63.9%, and to another district from 24.7% to 22.3% (`highlands` 0.1, seed 11, cut to three days, the app's hardware; 40b8e7e4 with and without the fix, one run each).
The likely causes, not separated, are the delay and the weight that a copy no longer gains from such a peer.

**Test:** `QuarantineTest`, whose rules `scripts/check-removed-rules` removes, and `AdversaryReplayTest.tagReadShowsNothingWithoutTheZoneKey` with its control.
`OpenLeakTest.bytesOfATunnelledLinkHideTheTagsThatAStreamedBlockQueries` is expected to fail.
