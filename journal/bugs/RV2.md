# RV2: a full store of the smallest capacity received no message (fixed)

**Found by.** The tester of the fixes of the store, in the simulator's seeds 5000000001012 and 5000000001139.

**Symptom.** After the faults had ended, a new message stayed `sent` through four direct encounters. The recipient had a capacity of 32,000 bytes, of which 12,322 may be live.

**Cause.** Two causes, both in `MessageSpace`. Finished messages were erased only until an eighth of the store was free, 1,540 bytes, while a delivery needs that much for alarms and 1,536 more for its channel. So read messages stayed, and new ones waited for good (the first seed).
And the inbox's used share counted that reserve as free. In the second seed nine unread messages fill the store, and the status said 51%.

**Fix.** A delivery erases finished messages until its whole reserve is free. The used shares leave out the reserve, so `inbox_full` appears.

**Cost.** A store with a live limit under 45 kB erases read messages up to 1.5 kB sooner. Its sends can still be refused ([AL2](AL2.md)).

**Test.** `MessageSpaceTest.smallestStoreErasesReadMessagesForNewOnes` and `smallestStoreWithUnreadMessagesShowsThatItIsFull`.
The first seed passed with the fix. The second still reported a violation: the liveness phase reads nothing between its encounters, and unread messages are never erased for new ones.
Later changes of routing have shifted its events, so both now pass in `SimulatorTest`; that case can recur in another seed.

**Wrong guess.** A first test also sent in each of 30 rounds. Each received message leaves 83 bytes against repeats for weeks, so such a store does fill up.
