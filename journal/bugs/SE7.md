# SE7: a restored phone reports that its contact has restored a backup

**Found by.** an independent test of two months of use, by a model.

**Symptom.** The contact showed `restore_unconfirmed`, although it had restored nothing.

**Cause.** Its routine reset used a key that is newer than the backup, and every unverifiable reset counted as a restore.

**Fix.** While its own restore is unconfirmed, a node ignores such a reset if it has the contact's known generation.

**Cost.** None.

**Test.** `RecoveryTest`; `restored_phone_accuses_contact_of_restore.py`.
