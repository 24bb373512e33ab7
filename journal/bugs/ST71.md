# ST71: damage beyond the parity can take a contact's name or a device's keys (open)

**Found by.** The simulator's kind `damage`, in which a damaged region also destroys the [parity](../log-parity.md). It is what remains of [ST61](ST61.md) and [ST62](ST62.md).

**Symptom and cause.** The damaged bytes held a record's only version. Of 8,000 seeds from 5 x 10^12, with 5,182 damaged regions, 152 fail, all in these ways:

| Lost record | What the owner sees | Seeds |
|---|---|---|
| The contact's | Its earlier messages have an empty name, and are in no contact's conversation | 53 |
| The same | Its later messages are from a new contact, `recovered` | 50 |
| The device's, or an open invitation's | The contact shows `invited`, and a send is refused with the advice to replace its phone | 49 |

No message is shown under another contact's name (`ContactDamageTest.messagesOfLostContactsAreNeverListedUnderAnotherContact`), and `status` reports the damage.

Release 0.4.0 stored the name in each message, and lost a contact and its keys together, which its simulator accepted.

**Options.** None is built. Only the first three together would pass every seed.

| Option | Cost |
|---|---|
| The name in each message | Up to 256 bytes a message, which lowers the inbox's capacity. A former name stays on the disk after a rename |
| The contact's ID and name in the device's record | A device would no longer be independent of its contact, and each rename rewrites both |
| A new invitation for a contact that has neither a device nor one | Sends would wait in silence, where they are now refused with the cause |
| The static key in the contact's record | 32 bytes. A pair handshake could then reconnect, but not after the loss of an invitation |
| `recovered` takes over the nameless messages of its device | A received message does not record whether it is private, so a lost team's messages could appear as private ones. The name stays lost |
| Checks that accept these outcomes | Two exemptions |

**Why these seeds are not default ones.** With the parity destroyed in 60% of the damages, 1,000 `storage` seeds had 104 such damages, where 0.4.0 had 92. But two of the fixed seeds 1 to 800 then fail for this cause, and about 150 of 100,000 would.
So the default seeds still meet less unrepaired damage than 0.4.0's did, and a large run needs `damage` seeds beside them.

**Test.** Two tests of `ContactDamageTest`, and `SimulatorTest.damageSeedsBreakNoPromise`, are expected to fail.
