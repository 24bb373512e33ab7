# ST1: one bad sector destroys an encrypted store

**Found by.** an independent test of the store, by a model

**Symptom.** With the first sector of a segment zeroed, the node did not start: `the store has no NODE record`.

**Cause.** A file's only nonce was in its first 12 bytes, so the whole segment decrypted to garbage, with both copies of each mirrored record.

**Fix.** The name of an empty file, `.nonce-FILE-HEX`, repeats each log file's nonce. It applies only if the header fails its check value, and opening a store creates the missing ones. A store that was damaged under 0.3.0 has no such copy, so the nonce is also recovered from any block of zeros in the plaintext, whose ciphertext decrypts to its counter. Each segment with a mirrored record has such padding. Copies inside the file were rejected: they shift every offset, and need each existing store rewritten.

**Cost.** One directory entry for each segment, and one more directory fsync when a segment gets a new nonce.

**Test.** `BadSectorTest`
