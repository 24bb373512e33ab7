# AL3: two bad blocks kept a relay from starting (fixed)

**Found by.** The simulator's seed 5000000000056, after a record had grown by one byte and so moved the damage.

**Symptom.** After two damaged regions and a power loss: "The store's NETWORK record cannot be decoded".

**Cause.** A store without a contact had no parity, so two bad blocks could take both copies of its network file.

**Fix.** A new network file needs the parity too, so every node has one.

**Wrong guess.** Requiring it for the relay's credential: a relay need not have one.

**Cost.** A relay writes the parity's checkpoints and journals, which take up to 0.5% of its 8 MB. The cost in time was not measured.

**Test.** `StorageFaultTest.relayStartsAfterDamageToBothCopiesOfItsNetworkFile`.
