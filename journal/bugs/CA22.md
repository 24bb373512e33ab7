# CA22: on a worker link, an fsync shows the recipient of any envelope

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** With fsyncs of 100 ms, the recipient of a replayed envelope answered the next offer after 138 ms, and a bystander after 11 ms.

**Cause:** A delivery is committed before the next record, and only relay links masked that. A vaccine identified its envelope's author in the same way.

**Fix:** Copies, handoffs, replies and vaccines from a peer without the zone key go through the same `DeliveryQueue` as a relay's blocks. A `resident` link is unchanged, and the threat model lists it.

**Cost:** One fsync for each round in which such a peer sends anything, and one for each second of its copies. A delivery waits for the peer's end record, or for the link's end.

**Test:** `TimingLeakTest`: `recipientSyncsAtTheSameFramesOfAWorkerLinkAsABystander` and `authorSyncsAtTheSameFramesAsABystanderAfterItsVaccine`.
