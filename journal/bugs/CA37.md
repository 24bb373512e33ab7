# CA37: a short radio encounter delivers nothing

**Found by:** an independent test of the latest fixes, by a model.

**Symptom:** Two contacts met for 14 s at SF9, with a message of 100 bytes each. Neither arrived; with release 0.3.0, both did.

**Cause:** The summary and the request of [CA33](CA33.md) put 1,176 bytes of the two sides before the first packet, also when the first offer had matched. They also took 13% more radio airtime.

**Fix:** A link with a nominal rate under 20,000 bytes/s, which means every packet radio, has the slots of 0.3.0 again, padded or not, and the round timer's earlier estimate.
Bluetooth LE, Wi-Fi and gateways keep the summary. The slots still depend only on the link. Sending the summary after the first four slots was not built: it would keep the airtime.

**Cost:** CA33 is open on packet radios. In `DeliveryRegressionTest` (means of 11 seeds) the radio airtime is 452 s a day again, delivery within 24 h is 0.64, and delivery between districts is 0.753.
That test had passed the 13%, so its tolerance for airtime is now 12 s instead of 15%.

**Test:** `DirectExchangeTest.slowLinkDeliversBothMessagesWithinItsFirstThreeSlots`; the conformance client; `short_radio_encounter_delivers_nothing.py`.
