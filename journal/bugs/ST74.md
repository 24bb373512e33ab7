# ST74: the outbox checker compared times of two clocks

**Found by.** Seed 52011971, of 100,000 at 06868672: `P1: message 11 ... is not in the outbox`.

**Symptom.** A full outbox evicted a message with a TTL of 20 s, 78 s after its send.

**Cause.** The sender's clock was 3.5 h ahead, and it had lost power before it read that clock. The checker required the message until the true time reached an expiry that the sender's clock had dated, 3.5 h after its TTL.
The node has the same inputs as one with a correct clock that was switched off for 3.5 h. That node must evict the expired message rather than refuse a send, so no product can meet both expectations.

**Fix.** The checker also counts a message as expired if a later send of its sender began when the sender's clock had reached the expiry and the TTL had truly elapsed.
Only a send frees the outbox's space. The checker does not test that the outbox was full at that send. The product is unchanged.

**Test.** `OutboxCheckerTest` repeats the eviction, and shows that a loss is still reported if any of the three conditions is missing.
