# LD16: an unblock during a pair handshake gives two different keys

**Found by.** An independent test of the core under load, by a model.

**Symptom.** Both contacts were `established`, and nothing arrived for 12 days.

**Cause.** The removal erased the record that message 1 was answered, so its repeat got a second reply with another key.

**Fix.** A channel remembers the last handshake that it answered and gave up. A second answer to it is followed by a reset, as after a restore.

**Cost.** One reset in that case.

**Test.** `DuplicateContactTest.unblockBetweenTwoCopiesOfAPairHandshakeEndsWithOneKey`; `unblock_during_handshake_splits_keys.py`.
