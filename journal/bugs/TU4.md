# TU4: a replacement from before the upgrade was waived after a transfer

**Found by.** The tester of upgrades.

**Symptom.** As in [TO4](TO4.md), if the office replaced the phone under 0.5.0.

**Cause.** That Retire has no time, and the office did not issue it again.

**Fix.** At a departure, the office repeats each such Retire with a time. It does so at its upgrade for a departed worker's earlier phones too.
The same mistake was left in TO4: a colleague who was first told after both the replacement and the departure got no time either. The row's serials tell that case, since a departure that itself retires a phone gives both decisions the same one.

**Rejected.** Repeating every Retire at the upgrade also needs a new Bind after each, for workers who will never leave.

**Cost.** One fact for each colleague of such a worker. If a row is deleted, added and deleted again without a scan in between, a colleague who is first told afterwards takes the phone for replaced, and holds it.

**What remains.** If 0.5.0 has both replaced the worker's last phone and deleted the row, its facts equal those of a plain departure.

**Test.** `OfficeTransferTest.otherOfficeDoesNotWaiveAReplacementThatADepartureFollows`, which rewrites the stored Retire as 0.5.0 issued it, and `otherOfficeDoesNotWaiveAReplacementThatIsFirstReportedAfterTheDeparture`.
