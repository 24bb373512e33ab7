# SE9: a second trip to the same village is not announced

**Found by.** an independent test of two months of use, by a model.

**Symptom.** Messages went only to the worker's home, and 0 of 3 arrived.

**Cause.** Each packet told the contact that the first trip had ended, but the announced zones kept it until the contact confirmed that.

**Fix.** The announced zones follow every change at once. An ended trip still sends no update.

**Cost.** One write of each channel when a trip ends.

**Test.** `ZoneUpdateTest`; `second_trip_is_not_announced.py`.
