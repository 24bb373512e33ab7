# SE1: a contact that was off during a move never reaches the mover again

**Found by.** an independent test of two months of use, by a model.

**Symptom.** 0 of 16 messages arrived after the recipient had moved one village while the sender was off for two weeks.

**Cause.** The mover gave up after three zone updates, and stopped testing its former home after a week. An envelope that happened to come to the new zone also ended the updates, as did an old packet that named a home to which the node had returned.

**Fix.** Updates repeat until they are confirmed, at most 3 days apart, and a former home is tested until then. After a return, only a packet from 72 h later confirms. An upgrade resumes the updates that 0.3.0 gave up, and tests its former zones again.

**Cost.** One envelope every 3 days for each contact that never confirms, and the addresses of up to 8 former zones. The channel record has four more fields.

**Test.** `ZoneUpdateTest`; `move_during_absence_blocks_channel.py`.
