# OP54: a merge keeps a courier that the later file has revoked

- **Found by:** a review of the fix of [OP45](OP45.md), by a model.
- **Symptom:** Both copies had enrolled `bus`, and one revoked it. If the other had the lower serial number, it signed its own holder back in, and that phone got the next keys.
- **Cause:** The merge consulted the later revocations only while the later file had a courier of that name. It did not tell a revocation that the old copy knew from one that it had missed.
- **Fix:** A missed revocation of the name drops the holder, unless the old copy has revoked that name too, so that its holder is the replacement.
- **Cost:** A replacement that a restored copy has enrolled without repeating the revocation needs a new code. The merge prints its removal.
- **Test:** `DirectoryRestoreTest.revocationAppliesToACourierThatTheOtherCopyHasEnrolled`, `catchUpKeepsTheReplacementOfACourierThatBothCopiesHaveRevoked`
