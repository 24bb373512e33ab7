# SE4: after a power-off, a contact that answers daily is shown as unanswered

**Found by.** an independent test of two months of use, by a model

**Symptom.** Two weeks after the restart, the contact had the problem `unanswered`, and its channel was reset.

**Cause.** The start of the silence was stored in confirmed time, whose jump at a confirmation then counted as silence. The week in which a restored node tolerates stale resets had the same fault.

**Fix.** The start is stored in wall time, which never jumps at a confirmation. It is compared with the estimated time for the display, and with the confirmed time for a reset.

**Cost.** None.

**Test.** `PowerOffTest.contactThatAnswersDailyIsNeverUnansweredAfterAPowerOff`
