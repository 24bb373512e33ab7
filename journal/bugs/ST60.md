# ST60: a key update under a date that is ahead erases the receive keys of the correct date

**Found by.** The simulator, seed 5017663.

**Symptom.** A phone's clock was 38 hours ahead for long enough to be confirmed, and a key update ran. After the correction, the phone could send, but received nothing from that contact, directly or through carriers.

**Cause.** To save address tests, `KeyUpdater.deriveKeys` erased the new receive chain's keys before the confirmed yesterday: before epoch 20838, while the correct epoch was 20837.
The contact's send chain began at 20834, so it sent in an epoch without a key until the date reached 20838. No reset followed, since `Maintenance` examines only the send chain. Release 0.3.0 has the same line.

**Fix.** The chain also keeps the live epochs to which a correction can return the clock (`NodeClock.getIrrevocableSeconds`).
Keeping all live epochs fixed the seed too, but adds two epochs of address tests to every update of every node.

A lead that the clock record lacks, because the node was created under it, was not covered: on daemons with a lead of 46 hours, messages waited about 15 hours.
The chain now also keeps the epoch in which the contact sealed its share, which no clock of this node affects. That costs tests only if the share took over a day.

**Cost.** A node that has confirmed a lead or a downtime of over a day tests up to two more epochs of a new chain, for at most two days. Others are unchanged.

**Test.** `KeyUpdateTest.updateUnderAConfirmedLeadKeepsTheKeysOfTheCorrectDate` and `updateOfANodeThatWasCreatedUnderALeadKeepsTheKeysOfTheContactsDate`. Seeds 5017001..5018000 have no violation.
