# CL37: a Wi-Fi encounter that passes a network file moves no messages

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** A message seemed lost between two gateways at a key switch, and the first relay visit after a switch moved nothing.
- **Cause:** Neither the releases nor the gateways' link mattered: the message had not reached the first gateway. An installation closes the receiver's links without a frame, and the dialer waited for its timeout of 10 s, which is all that many encounters last.
- **Fix:** After a symbol, a dialing sender's timeout is an eighth for 10 s, so it dials again after about 1.3 s, also to 0.3.0. Installing only after the round was rejected: after a switch, a round under the old file proves no key. Closing after the last symbol was too: a peer that refuses the file would never get a round. The first fix also shortened a listener's timeout: after an outage of 1.6 s it had closed, and the dialer waited 10 s.
- **Cost:** A few more probes, and a redial if the peer stalls for over a second. An encounter of under 2 s, or one on a packet radio, can still end with the file alone.
- **Test:** `OperatedNetworkTest.senderOfAnUpdateSoonDetectsThatTheReceiverHasClosed`, `senderOfAnUpdateKeepsALinkThatTheReceiverAnswers`, `listeningSenderOfAnUpdateKeepsItsLinkDuringAShortOutage`
