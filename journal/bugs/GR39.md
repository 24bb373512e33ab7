# GR39: receipts and refusals miss a contact that has two zones

**Found by.** the fault simulator, once its phones made trips.

**Symptom.** A contact with a stated trip or a recent night away, who was at home, got no receipt and no refusal. Its messages stayed `sent`, also after their re-sends.

**Cause.** Each zone's packet was filled separately. The first, for the trip zone, took the pending receipts, refusals and key share, and the second had the smallest size class.

**Fix.** One packet is filled, and sealed for each zone. A re-send to only one of the zones takes no receipts.

**Cost.** The second envelope is as large as the first.

**Test.** `ZoneUpdateTest.receiptsReachATravellerInEitherZone`, `refusalReachesATravellerInEitherZone`.
