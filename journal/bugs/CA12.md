# CA12: a relay without any code recognizes a phone with a wrong date

**Found by:** an independent test of carrying, by a model.

**Symptom:** The hello of a phone whose date was 2 days ahead was 8 units ahead in every zone.

**Cause:** Each hello had the sender's time, before any proof, for the warning of a wrong clock.

**Fix:** A phone's hello has the time 0, and residents and gateways get the time in a later record. Relays and couriers, which do not hide, keep it in the hello.
Echoing the relay's time when the phone's own is doubtful was rejected: a relay that states a wrong time would see who echoes.

The other readable fields are the version, the role and the round, which are equal for all phones. One dependence on the date remains: near a key rotation, a phone with a wrong
date signs its visit with another generation's key. Signing for the relay's date would let a relay ask for any generation, and see which the phone has.

No signal from phones can restore the relay's warning. A relay that is 20 h ahead and meets a correct phone sees the same as a correct relay that meets a phone 20 h behind, so
whatever warns the first identifies the phone to the second. That includes a single bit, "your date differs", and a proof that the relay is genuine does not help, since genuine relays are the adversary.
Phones have no channel to the office. Letting `network health` flag reports that are dated ahead was built, and failed: the office's node shows no message before its date.

**Cost:** A relay learns that its own clock is wrong only from couriers, other relays and phones of 0.3.0; without them its health report says `clock=ok`. That stays, and has a test that is expected to fail; the script that expects the warning from one phone fails in its set-up. A device of 0.3.0 takes the 0 for a wrong time, and warns about its clock until it is upgraded.

**Test:** `RelayLinkInvariantTest`, whose phones now have wrong dates; `PeerTimeTest`.
