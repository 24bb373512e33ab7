# TA8, TA11: two cases of a second card (open)

**Found by.** The tester of the fix of [PG121](PG121.md), which causes both.

**TA8.** A worker scans their own card, a neighbour's, and their own again, after the first handshake has left. The phone has erased that handshake, so the office answers the third scan with `invitation_used`. The worker needs a new card.

| Option | Why not yet |
|---|---|
| Suspend the first handshake, and resume it at the third scan | A new state, which the scheduler and the address table must both respect |
| Derive the ephemeral key from the card, so that message 1 repeats | Its payload differs, and would reuse a nonce |

**TA11.** An office with 0.5.0 does not follow the later card. It shows that card's worker as `reconnect_requested`, and takes the phone for the first card's. No card or answer says which release the office has, so the upgrade steps put offices before phones.

The fix of PG121 stays: a void or used card is far more common than either, and cost a wipe.

**Test.** `CardTest.ownCardWorksAgainAfterANeighboursHasReplacedIt` is expected to fail.
