# GR17: a replaced phone can remove the member's new phone from a team

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** The old phone left the team after its replacement. The creator dropped the member, and the new phone got nothing.

**Cause.** A leave outranks every entry that does not name the version that it ends, and the revocation named none.

**Fix.** An entry that follows an active one names it, so it outranks that device's leave, also on 0.3.0. If a leave outranks an entry that was signed otherwise, the creator signs that entry again. The first attempt also overrode a leave that a restored creator had lost. A leave has no time, so one that arrives during the catch-up stands, and the new phone is told of its removal.

**Cost.** A true leave that crosses the replacement is lost: the new phone is offered the team, and can decline.

**Test.** `ExclusionTest.replacedDeviceCannotRemoveItsSuccessor`; `replaced_phone_leave_removes_new_phone.py`.
