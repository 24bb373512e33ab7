# GR79: a holder's key undoes a block that follows the restore

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The blocked phone became the invited contact, read team messages, and left the list of blocks.

**Cause.** `connectHolder` did not look for a block.

**Fix.** A block since the restore ends the recovery. My first version refused every blocked device, which stranded a contact that had been removed and invited again before the backup. Such a device is offered, and stays blocked until the owner accepts.

**Cost.** None.

**Test.** `HolderKeyTest.blockedHolderStaysBlocked` and `secondInvitationIsRecoveredAfterTheRemovalOfTheFirstContact`, `holder_key_undoes_block.py`.
