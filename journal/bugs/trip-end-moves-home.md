# A trip that ends before the departure moves the home

**Found by.** an independent test of two months of use, by a model, as a lead.

**Symptom.** On the day of its return, a phone had the trip's zone as its home, and showed `enrolled_elsewhere`.

**Cause.** The trip's nights counted towards a relocation as soon as it ended.

**Fix.** They count as nights at home.

**Cost.** A worker who stays on after a stated trip moves one night later.

**Test.** `StayTest`.
