# A phone without a fix told its home village to any holder of a code

- **Found by:** the tester of the carrying layer
- **Symptom:** A peer with a revoked code from another district read the home sites of three phones from their offers of the network file.
- **Cause:** The offer names the sender's site, against tunnels, and fell back to the home. It is sealed under the worker key of generation 0, which every code has for ever. No attack read that record.
- **Fix:** Without a fix the offer names no site. A courier, who has agreed to be followed, still names its home. See [the decision](../offer-without-a-site.md).
- **Cost:** A phone without a fix gives one with a fix only a file that adds a revocation or a rotation or keeps the relay edition, and a relay can tunnel such a file. At first a phone with 0.5.0 took none ([TN3](TN3.md)).
- **Test:** `OwnerInvariantTest` (`HOME`, without a fix), `OperatedNetworkTest.phoneWithoutAFixWithholds…`
