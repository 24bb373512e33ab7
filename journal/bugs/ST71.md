# ST71 and KB1: one or two bad sectors took a name, keys or an acknowledged message

**Found by.** The simulator's kind `damage`, in which a damaged region also destroys the [parity](../log-parity.md). It is what remains of [ST61](ST61.md) and [ST62](ST62.md).

**Symptom and cause.** The damaged bytes held a record's only version. Of 8,000 seeds from 5 x 10^12, with 5,182 damaged regions, 152 fail, all in these ways:

| Lost record | What the owner sees | Seeds |
|---|---|---|
| The contact's | Its earlier messages have an empty name, and are in no contact's conversation | 53 |
| The same | Its later messages are from a new contact, `recovered` | 50 |
| The device's, or an open invitation's | The contact shows `invited`, and a send is refused with the advice to replace its phone | 49 |

No message is shown under another contact's name (`ContactDamageTest.messagesOfLostContactsAreNeverListedUnderAnotherContact`), and `status` reports the damage.

Release 0.4.0 stored the name in each message, and lost a contact and its keys together, which its simulator accepted.

KB1, a known issue: no send waited for the parity, so one bad sector could take a message that had been acknowledged.

**Options** that repair the records' loss afterwards. None is built. Only the first three together would pass every seed.

| Option | Cost |
|---|---|
| The name in each message | Up to 256 bytes a message, which lowers the inbox's capacity. A former name stays on the disk after a rename |
| The contact's ID and name in the device's record | A device would no longer be independent of its contact, and each rename rewrites both |
| A new invitation for a contact that has neither a device nor one | Sends would wait in silence, where they are now refused with the cause |
| The static key in the contact's record | 32 bytes. A pair handshake could then reconnect, but not after the loss of an invitation |
| `recovered` takes over the nameless messages of its device | A received message does not record whether it is private, so a lost team's messages could appear as private ones. The name stays lost |
| Checks that accept these outcomes | Two exemptions |

**Fix.** The records are no longer lost: [a second parity and two journals](../log-parity.md#two-bad-sectors-and-the-latest-messages) restore any two blocks. That entry has the cost.

**Test.** `ParityTest.anyTwoRunsOfBadBytesLoseNoRecord`. The simulator's kind `damage` now takes a second sector of the log, or every file of one parity, and so do 60% of the damages in the default seeds. 1,501 `damage` seeds, with 1,171 damaged regions and 597 destroyed parities, had no violation.

**Still open.** Three bad blocks, or a missing file, lose records as before. The former fault, which now destroys both parities, is the kind `loss`. `SimulatorTest.lossSeedsBreakNoPromise` and two tests of `ContactDamageTest` are expected to fail.
