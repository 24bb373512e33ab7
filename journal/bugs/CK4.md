# CK4: a restore forgets that a late date has advanced the order (open)

**Found by.** the simulator, seed 4000000000022, when its conversations got wrong dates

**Symptom.** A private or a list's message that was written under a late date stays last at its recipient, if its author then restores a backup from before it. Nothing is lost.

**Cause.** Order keys never decrease, so the late date stays in the stream after its correction. The backup lacks it, as in [GR150](GR150.md).

**Fix.** None. Lowering the keys at a correction would put new messages before those that the recipient already has with late keys. The recipient would have to order by the author's incarnation first.

**Cost.** None.

**Test.** `WithdrawnDateTest.messageAfterARestoreFollowsOneFromALateDate` is expected to fail. In a simulated run with restores, a phone writes no message while its date is wrong.

Seeds 2000000000340, 2000000000631 and 2000007010371 show the same wrong order without a restore. Their authors have deleted the late message. By the code, a send stores only the stream's number and not its second, so a restart then forgets the late key too.
