# GR65: an introduction offers a person's new phone for the next holder of the old one

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** Bob's replaced phone went to Dave without a wipe. Alice's introduction of Bob reached Carol as a new device for her contact Dave.

**Cause.** An introduction lists the subject's replaced keys, and the recipient applies them to the contact that has one.

**Fix.** The introduction marks each key that is now another contact's, with a hash of that contact's name. The recipient's contact is offered the new phone only if it has the introduced name. With the other name it is left alone, and with a third it is held by the report, so no confirmation sends messages to the wrong person. Omitting the key was rejected: a recipient that still has Bob at that key would go on writing to Dave. A first fix compared the names in a roster, and caused [GR77](GR77.md).

**Cost.** 14 bytes in such an introduction. A recipient that knows the reused phone can test guesses of the introducer's name for it. Under a third name, the owner declines the report, or removes the contact. Both ends need 0.4.0.

**Test.** `StolenDeviceTest`, `introduction_offers_bob_as_dave.py`.
