# K32: a full disk answers 507 where 409 was expected

**Found by.** a fault test of real daemons, by a model

**Symptom.** 548 sends got 507 although the reserve file had been deleted.

**Cause.** Not established. By the code, received messages and cache files also use the freed space, and a send's attempt to compact then fails with 507.

**Fix.** None. Both answers refuse the send and store nothing, and the API documents both.

**Cost.** None.

**Test.** None; it was not reproduced.
