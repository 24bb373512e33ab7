# CH11: a deferred notice blocked the direct delivery of later items

**Found by.** The tester of the end-to-end layer.

**Symptom.** A replacement phone cancelled a private message to a teammate that had not answered `replacement_offered`, and then wrote to the team. Neither had a fix. Nothing arrived in 6 direct encounters.

**Cause.** `Voids.apply` defers the void while the author has no usable contact, and `DirectDelivery.applyItems` dropped the rest of a record at the first deferred packet. The oldest item is first in every round.

**Fix.** A deferred packet is skipped, as it already was within an envelope. It stays unacknowledged, and its envelope stays expected.

**Cost.** A full store tests each packet of a record, and not only the first.

**Test.** `ReplacedMemberTest.cancelledPrivateMessageBlocksNoDirectTeamMessage`.
