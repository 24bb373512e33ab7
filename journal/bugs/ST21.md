# ST21: passing read errors erased acknowledged messages

- **Found by:** an independent test of the store and the clients, by a model.
- **Symptom:** Injected read errors during one `status` left 576 of 1,000 messages.
- **Cause:** The fix of [ST11](ST11.md) took any number of unreadable sectors for damage, if one end of the file was readable.
- **Fix:** A writable store discards at most 32 KiB. Beyond that it reports the error. A read-only one has no limit, since it erases nothing.
- **Cost:** Lasting damage of over 32 KiB stops the node, as in 0.3.0. Passing errors below the limit still cost their records.
- **Test:** `BadSectorTest.widespreadReadErrorsAreNoDamage`
