# A phone that stayed beside a relay did not give it the new key generation

- **Found by:** the developer, while reading for TR6
- **Symptom:** After a switch the relay refused that phone until the link broke or another phone came.
- **Cause:** The edition was offered once for each link.
- **Fix:** The phone offers again when a generation starts.
- **Cost:** None.
- **Test:** `KeyRotationTest.linkThatOutlastsASwitchGivesTheRelayTheNewGeneration`
