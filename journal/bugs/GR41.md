# GR41: the messages of an author that left and was removed stay `sent`

**Found by.** The load of real daemons, with its record checker.

**Symptom.** The members accepted none of them, and they stayed `sent` until they expired.

**Cause.** Messages ended when the membership was `removed` ([K5](K5.md)), but it stays `left` if a removal crosses or follows the leave.

**Fix.** The author's own roster entry decides too.

**Cost.** None.

**Test.** `MemberStateTest.messageOfAnAuthorWhoseLeaveCrossesItsRemovalIsRefused`.
