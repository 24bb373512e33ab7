# CK1: a wrong date empties a hub's queues

**Found by.** the audit of the wall clock, by a model

**Symptom.** A date over 101 h ahead or behind deleted every queued packet. The senders repeat them, hours later.

**Cause.** The age of a file came from the wall clock.

**Fix.** The age is the uptime since its last packet or the start. The date counts only while over half of the capacity is in use.

**Cost.** A hub that restarts often keeps undeliverable packets until it is half full.

**Test.** `HubFailureTest.hubKeepsItsPacketsUnderAWrongDate`
