# PG126: a resend hid the silent workers

**Found by.** The tester of the page.

**Symptom.** A list's message had expired for 140 members. After it was sent again, neither the page nor `staff status` showed a silent worker.

**Cause.** `StaffReport` skipped a message that has been resent, and its new attempt had not expired yet.

**Fix.** An attempt that has expired still counts as such for each worker that the resend awaits. Only the latest attempt counts for the shares.

**Failed attempt.** Reading the expired attempt's recipients: they have the states of the latest one.

**Test.** `StaffCommandsTest.workerStaysSilentAfterTheResendOfAnExpiredMessage`.
