# CH11: a deferred notice blocks the direct delivery of later items (open)

**Found by.** The tester of the end-to-end layer.

**Symptom.** A replacement phone cancelled a private message to a teammate that had not answered `replacement_offered`, and then wrote to the team. Neither had a fix. Nothing arrived in 6 direct encounters.

**Cause.** `Voids.apply` defers the void while the author has no usable contact, and `DirectDelivery.applyItems` drops the rest of a record at the first deferred packet. The oldest item is first in every round.

**Open.** No fix was tried. `ReplacedMemberTest.cancelledPrivateMessageBlocksNoDirectTeamMessage` is expected to fail, and passes without the cancelled message. It still occurs on real nodes of 0.6.0.
