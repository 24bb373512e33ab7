# CA3: a relay link keeps the site key of an outdated fix

**Found by:** an independent test of the carrying core, by a model.

**Symptom:** A phone that connected just before its fix at that village decrypted nothing for as long as it stayed.

**Cause:** `PhoneEnd` created its cipher once for a link, and only a change of zone ended links.

**Fix:** A fix at another site ends the relay link, and the host connects again. A new cipher alone would not do: the relay has already sent its
stream, and the upload is spent. The cipher is now also created for each round, since a link can outlast a key generation.

**Cost:** One more visit. The relay sees the link end, as it does when a phone leaves or changes its zone.

**Test:** `BlockKeyTest.fixAtAnotherSiteEndsARelayLink` and `KeyRotationTest.relayLinkThatOutlastsASwitchUsesTheNewKey`.
