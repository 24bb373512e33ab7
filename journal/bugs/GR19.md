# GR19: a list's member drops the keys of messages in transit

**Found by.** an independent test of contacts and groups, by a model.

**Symptom.** After 16 key changes, the first 4 messages did not open.

**Cause.** A list shared a contact's limit of 12 chains.

**Fix.** A list keeps 127, each until its messages have expired. Beyond 127 changes within five days, a member depends on its copy.

**Cost.** About 60 bytes and 850 address tests for each live key.

**Test.** `ListDeliveryTest`; `list_member_drops_keys_of_messages_in_transit.py`.
