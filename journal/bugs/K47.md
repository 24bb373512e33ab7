# K47: with any one enrollment code, relays follow phones in every zone

**Found by:** the replay's tracking attack with `--adversary-keys one_phone`; reproduced on daemons by an independent test of carrying, by a model.

**Symptom:** A peer with only another village's code saw that a traveller lacked exactly the 20 envelopes that it had brought.

**Cause:** A `worker` link saw the `local` copies. A phone declines from residents what it holds as `private`, so the `local` label depended on earlier stays.

**Fix:** A peer without the zone key, unless it is a gateway, sees no carried copy or vaccine. That one condition left four other ways to read the store, which are closed too:

- An acknowledgment showed whether an address was held: the fourth envelope with its prefix was declined. Such a peer now hands over cache copies only.
- A new copy started an early round on the phone's other links, so a peer with two links could test for an address. The timer now sees only the phone's own envelopes.
- The query's length showed the throttle. It is now constant.
- An isolated author offered the same envelopes in every zone. It now shows each only in the stay in which it first leaves.

Such a peer can still plant envelopes, and find them in a zone whose key it has. It could also find them through a tunnel: see [CA27](CA27.md).

**Cost:** Without a fix, or outside its code's zones, a phone fetches nothing from carriers. A phone without a fix gives each own envelope to one peer only.
So a village whose only visitors lack its key sends nothing to other villages through them, and a handshake with it does not finish. A courier's code restores both.
In a row of four villages with one commuter, whose code lacks one of the zones, delivery fell from 1.00 to 0.80, with invited channels from 1.00 to 0.68, and on `android` hardware from 0.84 to 0.66 (one run each).
With the key of every zone on the route, the three figures equal those of 0.3.0. `ReplayOptionsTest` has both scenarios, and the two former limits as expected failures. In the map of `DeliveryRegressionTest`, delivery between districts fell from 0.76 to 0.73 (means of 8 seeds).
On `highlands` it costs [1.1 points, and 4.7 between districts](../cost-of-0.4.0.md).
A visitor without the key sends a resident copies that it already holds, once on each link. Making each repetition half as likely saved no airtime in `DeliveryRegressionTest`, and was dropped.

**Test:** `WorkerLinkInvariantTest`, now with a resident in the compared stay and with peers of the same stay; `DisclosureTest`. `scripts/check-removed-rules` removes each rule.
`StayTest` checks directly that a stay's end bounds the private counted copies and resets the admission value.
`LabelTest` checks the six rules that no link shows any more, such as the fixed local budget and the count quota of each label.
