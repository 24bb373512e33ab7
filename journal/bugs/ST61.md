# ST61: damage to a contact's only record loses the name of its messages

**Found by.** The simulator's seed 723, and a model that zeroed each sector of a relay's store in turn (1 of 58 sectors; 0 of 49 in 0.4.0).

**Cause.** In 0.4.0 every message stored its contact's name, and the channel's record was rewritten so often that an earlier version survived. A contact's record is now written once, and a message has only its ID. After the loss the messages are listed with an empty name, and the device gets a new contact, `recovered`. No text is lost.

**Options.**

| Option | Result |
|---|---|
| Let the simulator accept an empty or generated name after damage | Tried twice, and removed: it hides this regression |
| Mirror the record, like the identity | The gap of 4,096 bytes would take 164 MB for 40,000 contacts |
| A second record with the name | Written in the same commit, it shares the sector |
| The name in each message, as in 0.4.0, and the contact's ID and name in the device's record | Not built. The first restores the history, and the second a contact that has no message |

**Fix.** The log's [parity](../log-parity.md) restores the sector. Damage beyond one run of bytes can still lose the record.

**Test.** `StorageFaultTest.contactKeepsItsNameAndKeysAfterTheLossOfAnySector`, and `ParityTest`.
