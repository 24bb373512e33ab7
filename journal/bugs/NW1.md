# A phone that stayed beside a relay did not give it the new key generation

- **Found by:** a reading of the code for [TR6](TR6.md)
- **Symptom:** After a switch the relay refused that phone until the link broke or another phone came.
- **Cause:** The edition was offered once for each link.
- **Fix:** The phone offers again when a generation starts.
- **Cost:** None.
- **Test:** `KeyRotationTest.linkThatOutlastsASwitchGivesTheRelayTheNewGeneration`
