# TL9: the API set a key with which no command could open the store

**Found by.** The tester of the operator's tools.

**Symptom and cause.** `PUT /v1/passphrase` took a binary key of 12 bytes. The commands applied their minimum of 16 to an existing key too, so the owner was locked out.

**Fix.** The API refuses a secret that neither a key file nor a passphrase file can give. The commands apply the minimum only to a new key, so a store that has a short one opens again.

**Cost.** None.

**Test.** `ApiAccessTest.keyThatNoCommandTakesIsRefused`.
