# CA22: on a worker link, an fsync shows the recipient of any envelope

**Found by:** an independent test of carriers, relays and privacy, by a model.

**Symptom:** With fsyncs of 100 ms, the recipient of a replayed envelope answered the next offer after 138 ms, and a bystander after 11 ms.

**Cause:** A delivery is committed before the next record, and only relay links masked that. A vaccine identified its envelope's author in the same way.

**Fix:** Copies, handoffs, replies and vaccines from a peer without the zone key go through the same `DeliveryQueue` as a relay's blocks. A `resident` link is unchanged, and the threat model lists it.

**Cost:** One fsync for each round in which such a peer sends anything, and one for each second of its copies. A delivery waits for the peer's end record, or for the link's end.

**Test:** `TimingLeakTest`: `recipientSyncsAtTheSameFramesOfAWorkerLinkAsABystander` and `authorSyncsAtTheSameFramesAsABystanderAfterItsVaccine`.

## Resident links (open)

A [trial](../harnesses/resident_delivery_queue.patch) used the queue on `resident` links too, and synced for every handoff batch. The replay is that of [CA20](CA20.md), one run each:

| | Without | With the queue |
|---|---|---|
| Delivered within 24 h; by the end | 72.95%; 90.64% | 72.93%; 90.47% |
| BLE airtime per phone and day | 3.60 min | 3.60 min |
| Commits per phone on the first day | 256 | 323 |
| Bytes written per phone and day | 2.55 MB | 2.92 MB |
| CPU per encounter | 4.38 ms | 4.63 ms |

It was rejected: 26% more fsyncs and 14% more flash writes would hide nothing. A resident that holds an envelope learns its recipient without any timing, because the phone's query matches it ([K53](K53.md)).
With private travel the phone requests it from an announcement, and a repeated announcement separates that from a decoy. The queue is worth its cost only once those are closed. The trial was not run against the unit tests.
