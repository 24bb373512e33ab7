# GR182: four violations of conversations in 106,000 simulator seeds (three are open)

**Found by.** 100,000 default seeds from 52000000, and 6,000 of the other kinds, at 06868672. Each seed reproduces only at that commit.

| Seed | Violation | Cause | Outcome |
|---|---|---|---|
| 52064777 | A member that was added again is out | It had left a team before its Bind arrived, and restored a backup of that moment. The waiting leave then ended the later addition | Fixed: see below |
| 52034778, 52059777 | Two private messages are shown in the wrong order | Two restores within one second, with a message between them | Open: [GR150](GR150.md) |
| 2000052000128 | A restored phone has no channel after 8 round trips | Its contact has moved, and has a newer session. The first search has only the reset, and the probes go to the former home | Open: [GR55](GR55.md), as its seed 2000001002662 |

**Fix.** A leave in a backup covers only that backup's Bind facts. With none, a stored mark makes it cover the node's first Bind, once no earlier fact of that member is missing.
The fact models have no member that restores, so they are unchanged.

**First version.** The leave simply ended. If no disk had sent it, the group was offered again, and one of the owner's office was joined without a question.

**Cost.** The group shows as offered until those facts have arrived. A replacement phone never gets all of a list's earlier facts, so that list stays offered.

**Test.** `DeferredLeaveTest.leaveInABackupWithoutItsBindDoesNotEndALaterAddition`, `leaveWithoutItsBindThatNoDiskHasSentEndsTheFirstMembership`.
