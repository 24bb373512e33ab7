# GR74: a dead duplicate contact from 0.3.0 stays dead after the upgrade

**Found by.** A lead of an independent test of contacts and restores, by a model.

**Symptom.** Alice ran `contact replace`, and Bob's phone on 0.3.0 accepted it as a second contact. After its upgrade, messages to the first still expired. That contact shows `unanswered` after a week.

**Cause.** Only a new handshake merges two contacts of one device, because a peer on 0.3.0 may use both ([GR25](GR25.md)).

**Fix.** Open; a new invitation between the upgraded phones merges them. I tried a probe after a day without an answer while the duplicate is heard. An established session cannot hold a pending probe, and the session's invariant failed.
I did not extend that state, because the probe's result is worse than the bug in two cases. A peer on 0.3.0 may compare it with its other contact, and end a working one.
A peer that starts over gives up the working channel, and after three key updates both contacts are then dead until the owner accepts. A safe fix needs a question on the working channel, and a merge into a running session.

**Cost.** The messages end `unconfirmed`, and can be resent after the merge.

**Test.** MixedReleaseReconnectionTest.contactWhoseSessionThePeerHasLostWorksAfterTheUpgrade (deleted in 544dba20) is expected to fail.

**Outcome.** Fixed by [the upgrade](../upgrade.md), which makes the two one contact with one device. Test: `ContactMigrationTest.duplicateWithoutASessionAtTheOtherEndIsMerged`.
