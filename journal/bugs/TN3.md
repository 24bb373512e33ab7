# A phone without a fix gave a phone with 0.5.0 no update

- **Found by:** the tester of revocations and updates
- **Symptom:** After four encounters the neighbor had neither the rotation nor the message.
- **Cause:** Since [TR1](TR1.md) such an offer names no site, and only an upgraded receiver knew when to accept it.
- **Fix:** The sender decides, and repeats the peer's site in a second offer, which both releases accept. See [the decision](../offer-without-a-site.md). That offer also makes 0.5.0 return its missed file. Updates that keep the relay edition now pass too.
- **Cost:** One more record of 42 bytes in an encounter in which only one phone has a fix. A change of zones or settings without a revocation still waits for a sender with a fix.
- **Test:** `OperatedNetworkTest.phoneWithoutAFixWithholds…`, whose receiver now has the rule of 0.5.0; `MissedRevocationTest.missedFileReturnsIfOnlyOnePhoneHasAFix`
