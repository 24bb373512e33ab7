# SE3: a list's owner seals expired messages again

**Found by.** an independent test of two months of use, by a model.

**Symptom.** After five days switched off, an owner sealed 599 envelopes of expired messages for a member's trip, and that day's direct messages never arrived.

**Cause.** The scan of groups judged expiry by the confirmed time, which lags after a power-off. The envelopes then used up the tested addresses.

**Fix.** The scan seals nothing that has expired by the wall clock, and markers lead past such a run ([LD1](LD1.md)).

**Cost.** None.

**Test.** `AddressWindowTest`; `expired_list_messages_use_up_addresses.py`.
