# FA1: an office's full log dropped a Retire

**Found by.** Reading the code.

**Symptom.** Once an office had given one phone 16,384 facts, as a large supervisor's can get over years, neither side took a further Retire. A stolen phone would have read on.

**Cause.** `StaffIntroductions` and `FactReceiver` applied the limit to every kind of fact.

**Fix.** The limit applies only to new subjects. The others may use the log's remaining numbers.

**Cost.** A supervisor beyond the limit is still introduced to no further worker.

**Test.** None: filling the log takes minutes.
