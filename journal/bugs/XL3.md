# XL3: a replaced phone stayed connected as an earlier contact (fixed)

**Found by.** The tester of the fixes of [XA3](XA3.md), [XA6](XA6.md) and [XC2](XC2.md), on real daemons.

**Symptom.** Until a card's handshake is confirmed, the row and the office's earlier contact have one phone. Replacing or deleting either left the other established, so the lost phone read new messages.

**Cause.** The fix of XC2 delays their merge.

**Fix.** The phone is retired for both, and the other contact gets a new invitation.

**Rejected.** Merging them first: if the card was a neighbour's, the earlier contact's messages would go to that neighbour, as in XC2.

**Cost.** If the card was a neighbour's, the earlier contact must connect again.

**Test.** `CardTest.phoneThatIsReplacedBeforeItsCardConnectsReadsNothing`.
