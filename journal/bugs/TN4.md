# A relay kept an abandoned generation, and then refused every phone

- **Found by:** the tester of revocations and updates
- **Symptom:** A day after a switch that a restored directory had dropped, no message passed the relay.
- **Cause:** Since [TR7](TR7.md) a relay keeps a generation that follows its edition, and that expired the edition's own. An edition does not show whether its file still has the pending generation.
- **Fix:** The kept generation is accepted in addition. Only a later file or edition expires the generation of the installed one.
- **Cost:** In the case of TR7, a revoked phone can sign at that relay until a phone with the later file visits after the switch, as in 0.5.0. It opens no block of the new generation. The test of TR7 now checks the refusal after that visit.
- **Test:** `KeyRotationTest.abandonedGenerationDoesNotExpireThatOfTheRelaysEdition`
- **Rejected:** Expiring the edition's generation once a phone has proved the kept one: a single phone with the lost file would do that. Naming the pending generation in the edition: phones with 0.5.0 could not rebuild it.
