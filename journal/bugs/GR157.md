# GR157: six rare simulator violations

**Found by.** Seeds 33000000 to 33100099 at 0e5f67b9, beside two of [GR156](GR156.md). They had five causes, all in the product. No checker changed.

| Seed | Violation | Cause | Fix | Test |
|---|---|---|---|---|
| 33042305 | A new device is reported for a contact that has none | The backup has only the contact's invitation. The lost disk's Bind returns before the device's handshake, and counted as an offer | For a contact that has had no device, that Bind is `reconnect_requested`, as the handshake is | `RestoredCreatorRosterTest.lostBindOfAnInvitedContactIsNoReplacement` |
| 33035738 | A list's member reports too many missing messages | The start of a stream was stated for its first membership. After it was added again, a void extended the stream over the numbers in between. A new key restates the start, but a restored owner's key is for another stream | A statement names the membership, and holds only for that. A new membership also drops the key | `ListGapTest` |
| 33035068 | A list's message has no receipt | A node that was restored with an unanswered message 1 repeated it only on the next UTC day, to avoid a lost disk's addresses. The list's restored owner waited 10 h for two such members | It repeats at once. An address that was used holds the same message 1, which has no vaccine | `RestoreTest.restoredHolderOfAnInvitationRepeatsItsHandshakeAtOnce` |
| 33001026, 33056937 | Two teammates have no channel | A member's contact stayed unlisted while its Bind lacked a parent. Every disk had lost that Remove | A missing parent counts only while the log is incomplete, or this node catches up | `RestoredCreatorRosterTest.memberWhoseBindHasLostItsParentForGoodBecomesAContact` |
| 33023042 | A phone does not trust its corrected clock | A jump of 13.8 h was confirmed, and then one of 7.3 h that a full disk and a power loss had turned into downtime. A correction could take back their maximum; in the other order, their sum | It can take back the jumps and the largest downtime together | `NodeClockTest.correctionOfAJumpAndALaterLeadAtABootIsAccepted` |

**What helped.** The trace of a violation now ends with each phone's facts, which showed the first and the fourth cause at once.

**Wrong guesses.** I expected the false gap without a restore too, and wrote a test that passed without the fix: each send replaces a dropped key.
I took 33035068 for a boundary of the checker, because the messages arrived in its last round trip. The two members connected at exactly midnight UTC.
