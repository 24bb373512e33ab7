# GR107: a private message went to the next holder of a replaced phone

- **Found by:** an independent test of recent fixes, by a model.
- **Symptom:** A member had removed the creator's contact. The team replaced Bob's phone, and his first one joined as Dave's. Her message for Bob reached Dave.
- **Cause:** The fix of [GR97](GR97.md) held no contact whose device belongs to an active member.
- **Fix:** That exception applies only if the contact does not stand for the replaced member.
- **Cost:** None.
- **Test:** `ReplacedMemberTest.blockedCreatorsReplacementHoldsTheContactWhoseDeviceJoinsAsAnotherMember`
