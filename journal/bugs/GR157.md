# GR157: six rare simulator violations (open)

**Found by.** Seeds 33000000 to 33100099 at 0e5f67b9, beside two of [GR156](GR156.md). No cause is proven, so each can be a fault of the product or of the checker.

| Seed | Violation | What the trace shows |
|---|---|---|
| 33042305 | `block`: a new device is reported for a contact that has none | A team's creator restores a backup from before that contact's handshake, and a member returns the contact's Bind. No log has a Retire, so the Bind probably shows as an offer |
| 33035738 | `gap`: a list's member reports too many missing messages | The member is restored and added again. The owner cancels three messages, and is restored |
| 33035068 | `liveness`: a list's message has no receipt | The restored owner's messages wait for two members whose restores it confirms late. All members show them in the last round trip |
| 33001026, 33056937 | `contact`: two teammates have no channel | The creator removes a member, adds it again, and is restored, as both teammates are. Their handshake finishes, but only one of them lists the other |
| 33023042 | `liveness`: a phone does not trust its corrected clock | Its clock is set ahead twice, to 21 hours, and then corrected |

**Test.** `SimulatorTest.openSeedsBreakNoPromise` is expected to fail. A change of the random draws can make a seed pass without a fix; reproduce it at 0e5f67b9 then.
