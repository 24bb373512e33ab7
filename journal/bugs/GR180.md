# GR180: ten rare simulator violations

**Found by.** 100,800 default seeds from 41008400, 3,000 `dense` and 1,200 `extended` ones at c144b63e, after [GR157](GR157.md). Each seed reproduces only at that commit. The tests are in `RestoreSequenceTest`.

| Seed | Violation | Cause | Fix |
|---|---|---|---|
| 41054515, 3000041000907, 3000041002086 | A member has not returned a Remove | A list's witness had left, so the restored owner did not ask it, and a removed member was active again | A creator that catches up asks each device that sends it the header ([the simulator](../fault-simulator.md#a-denser-search)) |
| 41090445 | A team's messages do not pass between two members | A restored node answered a request of four days before. Its repeats took indexes 4 to 15, which the peer tests only near a reset of its own | Such an answer takes a request's indexes |
| 41104321, 41089341 | A store of 32 kB takes no message, or refuses `contact accept` | Each old request that arrived repeated the answer, in up to three envelopes. No eviction takes unsent ones, and 36 filled the store | A repeat withdraws the handshake's unsent envelopes |
| 41074875 | A full reconciliation changes a node | One member's header made the request to another needless, and nothing marked that device | A group's change marks it |
| 41011237 | A resent message never arrives | The owner cancelled the resend, a power loss hid the answer, and the repeated call was refused as `already_sent` | The repetition succeeds |
| 2000041000913 | A blocked device is a contact again | The device had used an invitation of the backup before the block, and its request stayed for the owner to accept. In the other order the block ended it | It ends in both orders. The simulated owner, who removes a blocked phone's open invitations, now also removes such a one |
| 41022911 | A restored phone stays `connecting` | The notice of a higher generation travelled only in an envelope; see below | It also returns on the direct link that carried the reset |

**Seed 41022911.** A phone is restored twice, and the second generation is the lower one, because the clock went back or both fell in one second. Its contact answers with a notice, which travelled only in an envelope.
With private travel, that contact erased the envelope at each move before any peer took it, although the two kept meeting.

| Option | Result |
|---|---|
| Offer the notice as a pending handshake | Not built: the session needs a state for it, and a rule that ends it |
| A request in its place | Any replayed reset would rekey a working channel |
| The higher generation in the answer to the offer | Only the root key authenticates that answer, so an old stolen backup could stop the channel |
| **The notice in a Receipts record, after the reset** | No stored state. The rule and `recovery_model.py` are unchanged, since the model has no transport |

The last slot of a packet radio has 56 bytes, so there the notice still needs its envelope.
