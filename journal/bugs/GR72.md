# GR72: whoever saw an invitation could merge two contacts of a restored inviter

**Found by.** A lead of an independent test of contacts and restores, by a model.

**Symptom.** A statement with Carol's key on the chain of Bob's invitation merged `carol` into `bob`.

**Cause.** Only the invitation's secret authenticated the stated key ([K14](K14.md)).

**Fix.** The statement has a MAC under the two static keys, bound to the invitation. A device that is already a contact is only offered ([GR80](GR80.md)).

**Cost.** 16 bytes in each statement.

**Test.** `HolderKeyTest.holderCannotStateTheKeyOfAnotherContact` and `statementIsNotValidForAnotherInvitation`.
