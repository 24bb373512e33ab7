# A later edition kept a relay from the pending key generation

- **Found by:** the tester of the carrying layer
- **Symptom:** After the switch the relay took no block from phones that had only the rotation, and nobody warned.
- **Cause:** Editions are ordered by serial number, and each has one generation. A later edition of the old generation replaced the pending one, and made its edition look old.
- **Fix:** A relay keeps a pending generation when it installs an edition, and takes a generation that follows its file from an earlier edition, without that edition's settings.
- **Cost:** One more record on the relay.
- **Test:** `KeyRotationTest.laterEditionDoesNotKeepARelayFromAPendingGeneration`
- **Rejected:** Ordering editions by generation first: it would take settings back, and let the edition of an abandoned copy of the directory replace the merged one.
- **Later:** The kept generation no longer expires that of the edition ([TN4](TN4.md)).
