# OP35: an old copy's revocation of a replaced courier or relay is discarded

**Found by.** an independent test of the operator's tools, by a model

**Symptom.** The catch-up said that it had repeated the revocations, but the seized phone stayed enrolled.

**Cause.** The merge compared only holder numbers, and the old copy had revoked the number of the previous device. The numbers cannot show whether a revocation precedes the backup or follows it.

**Fix.** The snapshot in each update lists the revocations that the operator has ordered: a random ID, the kind and the name. The merge applies by name each one that the later file lacks, and
names it. It also lists added couriers, and a repeated rotation skips the copy's generation numbers, whose keys a revoked phone could have.

**Cost.** About 15 bytes in the network file for each revocation. Of a village only the last is listed: listing all failed the size check of repeated revocations. A revocation that 0.3.0 signed, or one in a file too large for a snapshot, is repeated only by its number.

**Test.** `DirectoryRestoreTest`: `revocationOfAnOldCopyAppliesToTheReplacementOfACourier`, `...OfARelay`, `revocationBeforeTheBackupIsNotRepeated`, `repeatedRotationReusesNoKeyGenerationOfTheOldCopy`
