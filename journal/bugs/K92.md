# K92: the last-copy check skipped an evicted envelope for good

- **Found by:** a review of the simulator's exemptions, by a model.
- **Symptom:** One eviction or withdrawal exempted an address from P2's last-copy check for the rest of a run.
- **Cause:** The exemption was never cleared.
- **Fix:** It ends when a new copy is durable. Damage, restores and lying peers still exempt an address.
- **Cost:** None.
- **Test:** `SimulatorTest`
