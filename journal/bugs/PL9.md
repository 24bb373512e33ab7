# PL9: a pause of the daemon can put its clock ahead

**Found by.** the fault test with real daemons, as two `false_vaccine` violations.

**Symptom.** After a SIGSTOP of 2 s, a daemon with a clock override dated its messages 2 s ahead until its restart. Two deliveries were dated after their own vaccines.

**Cause.** A pause between the reads of the monotonic and the system clock looked like a suspend. The uptime was then compared with the earlier reading, so the pause was added to the monotonic clock for good. This is inferred from the record, and the test reproduces the race. The times of delivery were 3 to 4 s ahead, and the part above 2 s is not explained.

**Fix.** The monotonic clock is read again after the uptime, and a measurement that a pause interrupts is repeated.

**Cost.** None.

**Test.** `BootClockTest`.
