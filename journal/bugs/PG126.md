# PG126: a resend hides the silent workers (open)

**Found by.** The tester of the page.

**Symptom.** A list's message had expired for 140 members. After it was sent again, neither the page nor `staff status` showed a silent worker.

**Cause.** `StaffReport` skips a message that has been resent, and its new attempt has not expired yet.

**Open.** No fix was tried. `StaffCommandsTest.workerStaysSilentAfterTheResendOfAnExpiredMessage` is expected to fail.
